package io.foreflow.agent.doctor;

import com.fasterxml.jackson.databind.JsonNode;
import io.foreflow.agent.conf.FrameworkConf;
import io.foreflow.agent.conf.HookOption;
import io.foreflow.agent.doctor.Findings.Level;
import io.foreflow.agent.hooks.HookStatus;
import io.foreflow.hook.protocol.Door;
import java.io.File;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.jar.JarFile;
import java.util.regex.MatchResult;

/**
 * Checks that the shuffle server loads the hook: by its settings, and by the hooks that are connected now.
 *
 * @param status what the running agent says, or a missing node
 */
record HookChecks(File directory, JsonNode status, Findings findings) {
    void run(Optional<FrameworkConf> conf) {
        conf.ifPresent(this::checkSettings);
        if (status.has("hook")) {
            checkConnected(conf.map(FrameworkConf::hasShuffleService));
        } else if (status.has("mode")) {
            findings.fail("the running agent takes no hooks", "restart it from this release");
        }
    }

    private void checkSettings(FrameworkConf conf) {
        String service = conf.serviceOptions();
        String executors = conf.executorOptions();
        checkOptions(service + " " + executors + " " + conf.dataNodeOptions() + " " + conf.nameNodeOptions());
        String needed = conf.hasShuffleService() ? service : executors;
        String where = !conf.hasShuffleService()
                ? "spark.executor.extraJavaOptions"
                : conf.serviceVariable() + (conf.isOnYarn() ? " in yarn-env.sh" : " in spark-env.sh");
        String fix = "add what 'foreflow hook --dir " + directory + "' prints to " + where;
        if (HookOption.isIn(needed)) {
            findings.ok("the framework's settings load the hook");
        } else if (status.path("hooks").asInt() > 0) {
            findings.warn("no setting was found that loads the hook, so a restart of the server may lose it", fix);
        } else {
            findings.fail("no setting was found that loads the hook, so the agent sees no fetch", fix);
        }
    }

    void checkOptions(String options) {
        HookOption.PATTERN.matcher(options).results().forEach(this::checkOption);
    }

    /** What depends on a variable is known only once it is connected. */
    private void checkOption(MatchResult option) {
        String jar = option.group(1);
        String given = Objects.requireNonNullElse(option.group(2), "");
        File meeting = new File(given.isEmpty() ? Door.DEFAULT_DIRECTORY : given);
        if (jar.startsWith("/") && !jar.contains("$") && !isJavaAgent(jar)) {
            findings.fail(
                    jar + " cannot be read as the hook's jar, so a JVM that is given it will not start",
                    "name the jar that 'foreflow hook' prints, and let every user read it");
        } else if (!given.contains("$") && !isAgents(meeting)) {
            findings.fail(
                    "the hook looks for the agent in " + meeting + ", but the agent's 'hook' is " + directory,
                    "use what 'foreflow hook --dir " + directory + "' prints");
        }
    }

    /** Without a service, hooks come and go with executors. */
    private void checkConnected(Optional<Boolean> hasService) {
        String inForce = status.at("/hook/directory").asText();
        List<JsonNode> servers = status.at("/hook/servers").valueStream().toList();
        boolean needsOne = hasService.orElse(false);
        if (!isAgents(new File(inForce))) {
            findings.fail("the running agent does not meet hooks in " + directory, "restart it");
        } else if (status.path("hooks").asInt() > 0) {
            findings.ok(status.path("hooks").asInt() + " server(s) are connected through their hooks");
        } else if (hasService.orElse(true)) {
            findings.add(
                    needsOne ? Level.FAIL : Level.WARN,
                    "no shuffle service is connected through its hook",
                    "start the service with the hook, or run 'foreflow hook --dir " + directory + " --attach PID'");
        }
        List<JsonNode> ofShuffles = servers.stream()
                .filter(server -> !HookStatus.isOfHdfs(
                        server.path("serving")
                                .valueStream()
                                .map(JsonNode::asText)
                                .toList(),
                        server.path("stood_aside").findValuesAsText("framework")))
                .toList();
        if (needsOne
                && !ofShuffles.isEmpty()
                && ofShuffles.stream()
                        .noneMatch(server -> server.path("trusted").asBoolean())) {
            findings.warn(
                    "the connected hooks are believed only about their own users' files",
                    "run the shuffle service as the owner of the local directories, or as the agent's user");
        }
        servers.stream()
                .flatMap(server -> server.path("stood_aside").valueStream())
                .map(aside -> "a hook leaves " + (aside.path("wholly").asBoolean() ? "" : "some fetches of ")
                        + aside.path("framework").asText() + " alone: "
                        + aside.path("why").asText())
                .distinct()
                .forEach(aside -> findings.warn(aside, "read that server's log"));
    }

    private boolean isAgents(File other) {
        try {
            return other.getCanonicalFile().equals(directory.getCanonicalFile());
        } catch (IOException e) {
            return false;
        }
    }

    private static boolean isJavaAgent(String path) {
        try (JarFile jar = new JarFile(path)) {
            return jar.getManifest() != null
                    && jar.getManifest().getMainAttributes().getValue("Premain-Class") != null;
        } catch (IOException e) {
            return false;
        }
    }
}
