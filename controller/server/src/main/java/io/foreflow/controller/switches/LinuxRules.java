package io.foreflow.controller.switches;

import io.foreflow.common.model.CodePoints;
import io.foreflow.common.model.Topology;
import io.foreflow.common.settings.Rate;
import java.util.List;
import java.util.function.IntBinaryOperator;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Writes the shell commands that make a Linux router act on agents' marks. Running them twice does no harm. */
public record LinuxRules(Topology topology, CodePoints codes) {
    /** Spine N's routing table, rule and firewall mark are all this plus N. */
    private static final int FIRST_TABLE = 7600;

    /** Strict priority starves TCP for seconds, so each class is promised this share of its link. */
    private static final double CLASS_FLOOR = 0.03;

    private static final int FIRST_CLASS_ID = 10;
    private static final long QUEUE_MIN_BYTES = 100_000;
    private static final double QUEUE_SECONDS = 0.002;

    /**
     * Sends each marked packet for another rack to its spine. A route whose link is down is passed over, and the packet
     * then takes the ordinary routes.
     *
     * @param nextHops each spine's address on this leaf's link to it; none leaves the tables to a routing daemon
     */
    public String paths(int rack, List<String> nextHops) {
        boolean six = topology.hosts().get(0).address().contains(":");
        String family = six ? "ip6" : "ip";
        String ip = six ? "ip -6" : "ip";
        String ownHosts = topology.hosts().stream()
                .filter(host -> host.rack() == rack)
                .map(Topology.Host::address)
                .collect(Collectors.joining(", "));
        String rule = (ownHosts.isEmpty() ? "" : family + " daddr != { " + ownHosts + " } ") + "meta mark set " + family
                + " dscp map " + map((spine, linkClass) -> FIRST_TABLE + spine, Integer::toString);
        StringBuilder script = new StringBuilder(table("foreflow_paths", "prerouting priority filter", rule));
        script.append("sysctl -qw net.ipv" + (six ? 6 : 4) + ".conf.all.ignore_routes_with_linkdown=1\n");
        for (int spine = 0; spine < codes.spines(); spine++) {
            int table = FIRST_TABLE + spine;
            script.append(ip + " rule del pref " + table + " 2>/dev/null || true\n");
            script.append(ip + " rule add pref " + table + " fwmark " + table + " lookup " + table + "\n");
            script.append(
                    nextHops.isEmpty()
                            ? "# Have the routing daemon put the routes through spine " + spine + " in table " + table
                            : ip + " " + route(spine, nextHops.get(spine)));
            script.append('\n');
        }
        return script.toString();
    }

    /** The arguments of {@code ip} that fill one spine's table. The kernel drops the route if its port is set down. */
    public static String route(int spine, String nextHop) {
        return "route replace default via " + nextHop + " table " + (FIRST_TABLE + spine);
    }

    /** Puts each marked packet in its class's queue, on any port that has {@link #queues}. */
    public String classes() {
        String map = map((spine, linkClass) -> FIRST_CLASS_ID + linkClass, id -> "1:" + id);
        return table(
                "foreflow_classes",
                "postrouting priority filter",
                "meta priority set ip dscp map " + map + "\n    meta priority set ip6 dscp map " + map);
    }

    /** Replaces a port's queue with one for each class. */
    public String queues(String port, Rate rate) {
        long queueBytes = Math.max(QUEUE_MIN_BYTES, (long) ((double) rate.bytesPerSecond() * QUEUE_SECONDS));
        return "tc qdisc del dev " + port + " root 2>/dev/null || true\ntc -batch - <<'END'\n"
                + "qdisc add dev " + port + " root handle 1: htb default " + FIRST_CLASS_ID + "\n"
                + rates(port, rate.bytesPerSecond())
                + eachClass(linkClass -> "qdisc add dev " + port + " parent 1:" + (FIRST_CLASS_ID + linkClass)
                        + " bfifo limit " + queueBytes)
                + "END\n";
    }

    /** Lines for {@code tc -batch} that set the rates of a port's {@link #queues}. */
    public String rates(String port, long bytesPerSecond) {
        // A millisecond's worth, or timers would set the pace.
        String burst = " cburst " + Math.max(12_000, bytesPerSecond / 1000) + " quantum 1514";
        long floor = 1 + (long) ((double) bytesPerSecond * CLASS_FLOOR);
        return "class replace dev " + port + " parent 1: classid 1:1 htb rate " + bytesPerSecond + "bps burst "
                + Math.max(12_000, bytesPerSecond / 1000) + burst + "\n"
                + eachClass(linkClass -> "class replace dev " + port + " parent 1:1 classid 1:"
                        + (FIRST_CLASS_ID + linkClass) + " htb rate " + floor + "bps ceil " + bytesPerSecond
                        + "bps prio " + linkClass + burst);
    }

    private String eachClass(IntFunction<String> line) {
        return IntStream.range(0, codes.classes()).mapToObj(line).collect(Collectors.joining("\n", "", "\n"));
    }

    private String map(IntBinaryOperator value, IntFunction<String> spelling) {
        return IntStream.range(0, codes.classes())
                .boxed()
                .flatMap(linkClass -> IntStream.range(0, codes.spines())
                        .mapToObj(spine -> codes.of(spine, linkClass) + " : "
                                + spelling.apply(value.applyAsInt(spine, linkClass))))
                .collect(Collectors.joining(", ", "{ ", " }"));
    }

    private static String table(String name, String hook, String rules) {
        return """
                nft -f - <<'END'
                table inet %1$s
                delete table inet %1$s
                table inet %1$s {
                  chain marks {
                    type filter hook %2$s
                    %3$s
                  }
                }
                END
                """.formatted(name, hook, rules);
    }
}
