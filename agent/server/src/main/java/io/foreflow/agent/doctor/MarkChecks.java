package io.foreflow.agent.doctor;

import io.foreflow.agent.doctor.Findings.Level;
import io.foreflow.common.model.CodePoints;
import io.foreflow.common.model.Topology;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * Tells whether this host's leaf routes by agents' marks. A marked probe that may take only two hops dies at a spine,
 * which says who it is. Each spine's mark must find one spine every time, and no two the same.
 */
record MarkChecks(Topology topology, int host, Probe probe, Findings findings) {
    /** Hashing could pass one round by chance. */
    private static final int ROUNDS = 3;

    private static final Pattern EXPIRED = Pattern.compile("From (\\S+) icmp_seq=\\d+ Time (to live )?exceeded");

    /** Sends one packet toward a host. */
    interface Probe {
        /** The address of the second router on its way, if that answered. */
        Optional<String> secondHop(String from, String to, int dscp) throws IOException;
    }

    void run() {
        if (host >= topology.hosts().size()) {
            return;
        }
        Optional<Topology.Host> far = topology.hosts().stream()
                .filter(other -> other.rack() != topology.rackOf(host))
                .findFirst();
        Optional<CodePoints> codes = CodePoints.of(topology);
        if (codes.isPresent() && far.isPresent()) {
            try {
                judge(trace(codes.get(), far.get().address()));
            } catch (IOException e) {
                findings.add(Level.WARN, "marks were not checked: " + e.getMessage(), "install ping, from iputils");
            }
        }
    }

    /** For each spine's mark, who answered. The rounds use different classes, which must not change the path. */
    private List<Set<String>> trace(CodePoints codes, String to) throws IOException {
        List<Set<String>> answers = new ArrayList<>();
        for (int spine = 0; spine < codes.spines(); spine++) {
            List<Optional<String>> hops = new ArrayList<>();
            for (int round = 0; round < ROUNDS; round++) {
                hops.add(probe.secondHop(
                        topology.hosts().get(host).address(), to, codes.of(spine, round % codes.classes())));
            }
            answers.add(hops.stream().flatMap(Optional::stream).collect(Collectors.toSet()));
        }
        return answers;
    }

    private void judge(List<Set<String>> answers) {
        if (answers.stream().allMatch(Set::isEmpty)) {
            findings.add(
                    Level.WARN,
                    "marks were not checked: no router two hops away answers an expired probe",
                    "let the spines send ICMP 'time exceeded'");
        } else if (answers.stream().allMatch(hops -> hops.size() == 1)
                && Set.copyOf(answers).size() == answers.size()) {
            findings.ok("marks choose the spine: in order, they reach " + answers);
        } else {
            findings.add(
                    Level.WARN,
                    "marks do not choose the spine, or a spine's link is down: in order, they reach " + answers,
                    "set leaf" + topology.rackOf(host) + " up as 'foreflow rules' prints, and have it trust DSCP");
        }
    }

    /** Java has no ICMP, and ping needs no root. */
    static Optional<String> ping(String from, String to, int dscp) throws IOException {
        ProcessBuilder builder = new ProcessBuilder(
                        "ping", "-n", "-c1", "-W1", "-t2", "-Q" + (dscp << 2), "-I", from, to)
                .redirectErrorStream(true);
        builder.environment().put("LC_ALL", "C");
        Process ping = builder.start();
        String output = new String(ping.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
        if (ping.onExit().join().exitValue() > 1) {
            throw new IOException(output.strip());
        }
        Matcher expired = EXPIRED.matcher(output);
        return expired.find() ? Optional.of(expired.group(1)) : Optional.empty();
    }
}
