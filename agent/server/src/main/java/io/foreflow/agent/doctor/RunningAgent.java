package io.foreflow.agent.doctor;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import com.fasterxml.jackson.databind.node.NullNode;
import io.foreflow.agent.admin.HostHealth;
import io.foreflow.agent.doctor.Findings.Level;
import io.foreflow.agent.server.AgentConfig;
import io.foreflow.agent.server.StateDirectory;
import io.foreflow.common.BadInputException;
import io.foreflow.common.Json;
import io.foreflow.common.net.Network;
import io.foreflow.common.status.Reply;
import io.foreflow.common.status.StatusClient;
import io.netty.channel.ConnectTimeoutException;
import java.net.ConnectException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.locks.LockSupport;

/** Asks the agent that runs on this host how it really is. */
record RunningAgent(AgentConfig config, Findings findings) {
    /** Longer than an election. */
    private static final int LEASE_TRIES = 8;

    private static final long LEASE_POLL_MILLIS = 500;

    /** An agent says this itself when its loop is late. */
    private static final int LATE = 503;

    private static final int LATE_TRIES = 3;

    /** Returns whether an agent answers, or has been found dead or hung. */
    boolean check() {
        Optional<Reply> reply;
        try {
            reply = fetch("/api/status");
        } catch (CompletionException silence) {
            return hasRunHere() && explain(silence);
        }
        if (reply.filter(answer -> answer.code() == LATE).isPresent()) {
            reportHung();
            return true;
        }
        JsonNode status = parse(reply);
        if (!status.has("mode")) {
            return false;
        }
        String mode = status.path("mode").asText();
        if (status.path("host").asInt() == config.host()) {
            findings.ok("the agent is running, in mode " + mode);
        } else {
            findings.fail(
                    "another agent, host " + status.path("host") + ", has the status port", "run one agent on a host");
        }
        JsonNode problems = ask("/api/problems");
        if (!problems.isArray() && !problems.isNull()) {
            findings.fail("the agent has not said whether it has problems", "run 'foreflow doctor' again");
        }
        HostHealth.of(status, problems)
                .problems()
                .forEach(problem -> findings.fail(problem, "mend that and, if it remains, restart the agent"));
        compare("disks", AgentConfig.describeDisks(config.findFramework()), Level.WARN);
        compare("controllers", config.describeControllers(), Level.FAIL);
        if (!config.controllers().isEmpty()) {
            checkLease();
        }
        return true;
    }

    /** A host may be checked before its agent's first start. One that joins gets here only once it has joined. */
    private boolean hasRunHere() {
        return config.join().isPresent()
                || config.state()
                        .map(StateDirectory::new)
                        .filter(StateDirectory::hasBeenUsed)
                        .isPresent();
    }

    /** Any other failure, such as a bad certificate, has a check of its own. */
    private boolean explain(CompletionException silence) {
        if (silence.getCause() instanceof TimeoutException || silence.getCause() instanceof ConnectTimeoutException) {
            reportHung();
        } else if (silence.getCause() instanceof ConnectException) {
            findings.fail(
                    "the agent is not running, so this host's fetches get no help",
                    "start it, as by 'systemctl start foreflow-agent', and read in its log why it stopped");
        } else {
            return false;
        }
        return true;
    }

    private void reportHung() {
        findings.fail(
                "the agent does not answer at " + config.status().orElseThrow(),
                "restart it, as by 'systemctl restart foreflow-agent', and read its log");
    }

    private void compare(String subject, List<String> inFiles, Level level) {
        JsonNode answer = ask("/api/" + subject);
        List<String> inForce = answer.valueStream().map(JsonNode::asText).toList();
        if (answer.isArray() && !inForce.equals(inFiles)) {
            findings.add(
                    level,
                    "the running agent has other " + subject + " than its files: " + String.join(", ", inForce),
                    "restart the agent");
        }
    }

    private void checkLease() {
        for (int i = 0; i < LEASE_TRIES; i++) {
            if (ask("/api/status").at("/control/session/leased").asBoolean()) {
                findings.ok("the leader guides this host");
                return;
            }
            LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(LEASE_POLL_MILLIS));
        }
        findings.fail(
                "no leader guides this host, so it works alone",
                "start the controllers, or read in the leader's log why it refuses host " + config.host());
    }

    /** A null node for a page that the agent does not have, and a missing one if it gives no answer. */
    JsonNode ask(String path) {
        try {
            return parse(fetch(path));
        } catch (CompletionException e) {
            return MissingNode.getInstance();
        }
    }

    private Optional<Reply> fetch(String path) {
        if (config.status().isEmpty()) {
            return Optional.empty();
        }
        try (StatusClient client = new StatusClient(Network.of(config.tls()))) {
            for (int tries = 1; ; tries++) {
                Reply reply = client.get(config.status().get(), path).join();
                if (reply.code() != LATE || tries == LATE_TRIES) {
                    return Optional.of(reply);
                }
            }
        } catch (BadInputException e) {
            return Optional.empty();
        }
    }

    private static JsonNode parse(Optional<Reply> reply) {
        if (reply.isEmpty()) {
            return MissingNode.getInstance();
        }
        try {
            return reply.get().code() == Reply.NOT_FOUND
                    ? NullNode.getInstance()
                    : Json.MAPPER.readTree(reply.get().body());
        } catch (JsonProcessingException e) {
            return MissingNode.getInstance();
        }
    }
}
