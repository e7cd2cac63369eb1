package io.foreflow.lab.harness.routers;

import com.fasterxml.jackson.databind.JsonNode;
import io.foreflow.common.Json;
import io.foreflow.common.history.HistoryFiles;
import io.foreflow.common.model.NodeId;
import io.foreflow.common.model.NodeId.Role;
import io.foreflow.lab.emulator.admin.Conditions;
import io.foreflow.lab.emulator.admin.LabLink;
import io.foreflow.lab.emulator.admin.Reading.Kind;
import io.foreflow.lab.emulator.admin.Reading.Tally;
import io.foreflow.lab.emulator.admin.Reading.Usage;
import io.foreflow.lab.harness.launch.LabFailure;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/** Imposes one run's conditions on the kernel's routers, and meters them. One thread owns it. */
public final class RouterHardware implements LabLink.Hardware, AutoCloseable {
    /** From a link's death until the other leaves' routes avoid it, as with BGP over BFD. */
    private static final Duration CONVERGENCE = Duration.ofMillis(100);

    private final Routers routers;
    private final RouterPlan plan;
    private final MarkWatch marks;
    private final Map<String, Long> sentBytes = new HashMap<>();
    private final Map<NodeId, String> applied = new HashMap<>();
    private final LabLink link;
    private boolean closed;
    private @Nullable List<Boolean> routedFor;
    private volatile @Nullable IOException failure;

    /** Takes the directories that the run's other nodes share. */
    public RouterHardware(Routers routers, Path lab, Path history) throws IOException {
        this.routers = routers;
        this.plan = routers.plan;
        this.marks = new MarkWatch(plan, HistoryFiles.open(Optional.of(history), "routers"));
        this.link = new LabLink(Optional.of(lab), NodeId.OPERATOR, Runnable::run, this);
    }

    @Override
    public void close() {
        if (!closed) {
            closed = true;
            link.close();
        }
    }

    /** Throws if a condition could not be imposed, or a meter not read. Any thread may ask. */
    public void requireSound() {
        IOException cause = failure;
        if (cause != null) {
            throw new LabFailure("a router could not be set or read: " + cause.getMessage(), cause);
        }
    }

    @Override
    public void apply(Conditions conditions) {
        BiPredicate<Integer, Integer> isUp = (rack, spine) -> {
            NodeId leaf = new NodeId(Role.LEAF, rack);
            NodeId other = new NodeId(Role.SPINE, spine);
            return conditions.uplink(rack, spine).capacity() > 0
                    && !conditions.isCut(leaf, other)
                    && !conditions.isCut(other, leaf);
        };
        List<Boolean> links = plan.leaves().stream()
                .flatMap(leaf -> plan.spines().stream().map(spine -> isUp.test(leaf.index(), spine.index())))
                .toList();
        try {
            for (NodeId router : plan.routers()) {
                String script = script(router, conditions, isUp);
                if (!script.equals(applied.put(router, script))) {
                    Shell.runIn(router.toString(), script);
                }
            }
            if (!links.equals(routedFor)) {
                LockSupport.parkNanos(CONVERGENCE.toNanos());
                routers.route(isUp);
                routedFor = links;
            }
        } catch (IOException e) {
            failure = e;
        }
    }

    @Override
    public List<Usage> takeUsages() {
        List<Usage> usages = new ArrayList<>();
        try {
            for (NodeId router : plan.routers()) {
                for (JsonNode queue : Json.MAPPER.readTree(Shell.run("exec tc -n " + router + " -s -j qdisc show"))) {
                    String port = queue.path("dev").asText();
                    if (queue.has("root") && plan.fabricPorts(router).contains(port)) {
                        usages.add(
                                usage(router + ">" + port, queue.path("bytes").asLong()));
                    }
                }
            }
            marks.read();
        } catch (IOException e) {
            failure = e;
        }
        return usages;
    }

    @Override
    public Tally tally() {
        return marks.tally();
    }

    private Usage usage(String direction, long bytes) {
        long newBytes = bytes - sentBytes.getOrDefault(direction, bytes);
        sentBytes.put(direction, bytes);
        double loadSeconds =
                (double) newBytes / (double) routers.topology.uplink().bytesPerSecond();
        return new Usage(Kind.UPLINK, direction, loadSeconds, 0, 0);
    }

    /** The spine's end takes a dead link down, so that the leaf keeps the static routes of its rules. */
    private String script(NodeId router, Conditions conditions, BiPredicate<Integer, Integer> isUp) {
        StringBuilder states = new StringBuilder();
        StringBuilder rates = new StringBuilder();
        for (NodeId other : plan.neighbours(router)) {
            boolean leaf = router.role() == Role.LEAF;
            int rack = (leaf ? router : other).index();
            int spine = (leaf ? other : router).index();
            Conditions.Link state = conditions.uplink(rack, spine);
            double share = Math.max(0.001, state.capacity() - state.background());
            long nominal = routers.topology.uplink().bytesPerSecond();
            rates.append(routers.rules.rates(other.toString(), (long) Math.ceil(share * (double) nominal)));
            if (!leaf) {
                states.append("ip link set " + other + (isUp.test(rack, spine) ? " up\n" : " down\n"));
            }
        }
        StringBuilder cuts = new StringBuilder();
        for (NodeId host : plan.hostsOf(router)) {
            cuts.append(conditions.isCut(host, router) ? "iifname " + host + " drop\n" : "")
                    .append(conditions.isCut(router, host) ? "oifname " + host + " drop\n" : "");
        }
        return """
                %stc -batch - <<'END'
                %sEND
                nft -f - <<'END'
                table ip cuts
                delete table ip cuts
                table ip cuts {
                  chain lose {
                    type filter hook forward priority filter
                    %s
                  }
                }
                END
                """.formatted(states, rates, cuts);
    }
}
