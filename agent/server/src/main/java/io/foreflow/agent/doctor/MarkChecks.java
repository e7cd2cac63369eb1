package io.foreflow.agent.doctor;

import io.foreflow.agent.marks.MarkExpiry;
import io.foreflow.common.model.CodePoints;
import io.foreflow.common.model.Topology;
import io.foreflow.hook.protocol.Door;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * Tells whether this host's leaf routes by agents' marks. A probe that may take only two hops dies at a spine, which says who it
 * is. Two flows that are hashed to different spines must both reach one spine under each mark, and the marks of no two spines the same.
 */
record MarkChecks(Topology topology, int host, Findings findings) {
    /** With two spines, all of them are hashed alike once in 500,000 times. */
    private static final int FLOWS_MAX = 20;

    /** Routers limit their answers, usually to one a second after the first few. */
    private static final int ATTEMPTS = 2;

    private static final int SILENT_FLOWS_MAX = 4;

    private static final String SILENCE = "";

    /** As traceroute's, on which nothing listens. */
    private static final int FIRST_PORT = 33434;

    /** What a leaf hashes, beside this host's own address and port. */
    record Flow(String to, int port) {}

    /** Sends one packet toward a host. */
    interface Probe {
        /** The address of the second router on its way, if that answered. */
        Optional<String> secondHop(Flow flow, int dscp) throws IOException;
    }

    void run() {
        if (!farHosts().isEmpty()) {
            try (ExpiringProbes probes = new ExpiringProbes(ownAddress())) {
                run(probes);
            } catch (IOException e) {
                findings.warn(
                        "marks were not checked: " + e.getMessage(),
                        "let this host send UDP from " + ownAddress() + " to other racks");
            }
        }
    }

    /** An agent that runs as root loads the rules itself, once it has something to mark. */
    void checkExpiry(Path hookDirectory) {
        boolean marks = host < topology.hosts().size()
                && CodePoints.of(topology).isPresent()
                && !ownAddress().startsWith("127.");
        if (marks && !new MarkExpiry().works() && !(agentsUser(hookDirectory).equals("root") && mayRootLoadRules())) {
            findings.warn("nothing is steered, since Linux lacks the rules that end marks", MarkExpiry.FIX);
        }
    }

    /** Only root can find out. */
    private static boolean mayRootLoadRules() {
        try {
            MarkExpiry.checkLoadable();
            return true;
        } catch (IOException refused) {
            return !System.getProperty("user.name").equals("root");
        }
    }

    private static String agentsUser(Path hookDirectory) {
        try {
            return Files.getOwner(Door.in(hookDirectory)).getName();
        } catch (IOException neverStarted) {
            return System.getProperty("user.name");
        }
    }

    void run(Probe probe) throws IOException {
        List<String> far = farHosts();
        if (!far.isEmpty()) {
            List<Flow> flows = findFlowsApart(probe, far);
            judge(flows.size(), trace(probe, flows, CodePoints.of(topology).orElseThrow()));
        }
    }

    /** None if there is nothing to check. */
    private List<String> farHosts() {
        if (host >= topology.hosts().size() || CodePoints.of(topology).isEmpty()) {
            return List.of();
        }
        return topology.serving()
                .filter(other -> topology.rackOf(other) != topology.rackOf(host))
                .mapToObj(other -> topology.hosts().get(other).address())
                .filter(address -> address.contains(":") == ownAddress().contains(":"))
                .toList();
    }

    private String ownAddress() {
        return topology.hosts().get(host).address();
    }

    private int flowsNeeded() {
        return Math.min(2, topology.spines());
    }

    /** Some leaves hash only addresses, so the far host varies too. */
    private List<Flow> findFlowsApart(Probe probe, List<String> far) throws IOException {
        Map<String, Flow> bySpine = new HashMap<>();
        for (int i = 0; bySpine.size() < flowsNeeded() && i < (bySpine.isEmpty() ? SILENT_FLOWS_MAX : FLOWS_MAX); i++) {
            Flow flow = new Flow(far.get(i % far.size()), FIRST_PORT + i);
            ask(probe, flow, CodePoints.UNMARKED).ifPresent(spine -> bySpine.putIfAbsent(spine, flow));
        }
        return List.copyOf(bySpine.values());
    }

    /** For each spine, who answered its marks, or nobody if a probe got no answer. The class must not change the path. */
    private static List<Set<String>> trace(Probe probe, List<Flow> flows, CodePoints codes) throws IOException {
        List<Set<String>> answers =
                Stream.<Set<String>>generate(TreeSet::new).limit(codes.spines()).toList();
        // The spines take turns, so that each regains its allowance of answers meanwhile.
        for (int linkClass = 0; linkClass < codes.classes(); linkClass++) {
            for (Flow flow : flows) {
                for (int spine = 0; spine < codes.spines(); spine++) {
                    Set<String> hops = answers.get(spine);
                    if (!hops.contains(SILENCE)) {
                        hops.add(ask(probe, flow, codes.of(spine, linkClass)).orElse(SILENCE));
                    }
                }
            }
        }
        return answers.stream()
                .map(hops -> hops.contains(SILENCE) ? Set.<String>of() : hops)
                .toList();
    }

    private static Optional<String> ask(Probe probe, Flow flow, int dscp) throws IOException {
        Optional<String> answer = Optional.empty();
        for (int attempt = 0; attempt < ATTEMPTS && answer.isEmpty(); attempt++) {
            answer = probe.secondHop(flow, dscp);
        }
        return answer;
    }

    private void judge(int flows, List<Set<String>> answers) {
        if (flows == 0) {
            findings.warn(
                    "marks were not checked: no router two hops away answers an expired probe",
                    "let the spines send ICMP 'time exceeded'");
        } else if (answers.stream().anyMatch(hops -> hops.size() != 1)
                || Set.copyOf(answers).size() != answers.size()) {
            findings.warn(
                    "marks do not choose the spine, or a spine's link is down: in order, they reach " + answers,
                    "set leaf" + topology.rackOf(host) + " up as 'foreflow rules' prints, and have it trust DSCP");
        } else if (flows < flowsNeeded()) {
            findings.warn(
                    "one of the marks is unproven, since every unmarked probe took the same spine: in order, they reach "
                            + answers,
                    "have leaf" + topology.rackOf(host) + " hash ports over all spines");
        } else {
            findings.ok("marks choose the spine: in order, they reach " + answers);
        }
    }
}
