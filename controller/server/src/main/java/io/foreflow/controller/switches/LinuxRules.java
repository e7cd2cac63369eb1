package io.foreflow.controller.switches;

import io.foreflow.common.model.CodePoints;
import io.foreflow.common.model.Topology;
import io.foreflow.common.settings.Rate;
import java.util.List;
import java.util.Locale;
import java.util.function.IntBinaryOperator;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Writes the shell commands that make a Linux router act on agents' marks. Running them twice does no harm. */
public record LinuxRules(Topology topology, CodePoints codes) {
    /** Spine N's routing table, rule and firewall mark are all this plus N. */
    private static final int FIRST_TABLE = 7600;

    private static final String PATHS_TABLE = "foreflow_paths";

    /** Strict priority starves TCP for seconds, so each class is promised this share of its link. */
    private static final double CLASS_FLOOR = 0.03;

    private static final int FIRST_CLASS_ID = 10;
    private static final long QUEUE_MIN_BYTES = 100_000;
    private static final double QUEUE_SECONDS = 0.002;

    /**
     * Left to itself, the kernel would reach the next hop of a port that is down through any other port whose subnet covers it. So
     * the route goes through the port with the narrowest such subnet that has been seen. Ports are written as "PREFIX_LENGTH NAME".
     */
    private static final String ROUTING_FUNCTIONS = """
            # addressed HOP: the ports, up or down, with an address in the same subnet.
            addressed() {
              for bits in $(ip -o address show | grep -o '/[0-9]* ' | tr -d / | sort -u); do
                ip -o address show to "$1/$bits" 2>/dev/null | sed -nE "s|^[0-9]+: ([^ ]+) +inet6? [^ ]+/$bits .*|$bits \\1|p"
              done
            }
            # narrowest FAMILY HOP PORTS: the best of those ports and of any with a direct route.
            narrowest() {
              { ip "$1" -o route show match "$2" |
                  sed -nE 's|^[0-9a-f.:]+ dev ([^ ]+).*|128 \\1|p; s|^[^ ]+/([0-9]+) dev ([^ ]+).*|\\1 \\2|p'
                echo "$3"
              } | sort -srn | sed -n 1p
            }
            """;

    /** Named as nftables names them. */
    enum Family {
        IP(4),
        IP6(6);

        private final int version;

        Family(int version) {
            this.version = version;
        }

        boolean has(String address) {
            return address.contains(":") == (this == IP6);
        }

        String ip() {
            return "ip -" + version;
        }
    }

    /**
     * Sends each marked packet from one of the rack's hosts to a host of another rack to its spine. Hosts that the topology does
     * not list, and packets that have come back from a spine, take the ordinary routes, so none can loop. So does a packet whose
     * next hop is down.
     *
     * @param nextHops each spine's address on this leaf's link to it; none leaves the tables to a routing daemon
     */
    public String paths(int rack, List<String> nextHops) {
        List<Family> families = families(nextHops);
        StringBuilder script = new StringBuilder(table(
                PATHS_TABLE,
                "prerouting priority filter",
                families.stream().map(family -> steering(family, rack)).collect(Collectors.joining("\n    "))));
        script.append(nextHops.isEmpty() ? "" : ROUTING_FUNCTIONS);
        for (int spine = 0; spine < nextHops.size(); spine++) {
            if (!namesPort(nextHops.get(spine))) {
                script.append("port" + spine + "=$(addressed " + nextHops.get(spine) + ")\n");
            }
        }
        for (Family family : families) {
            script.append("sysctl -qw net.ipv" + family.version + ".conf.all.ignore_routes_with_linkdown=1\n");
            for (int spine = 0; spine < codes.spines(); spine++) {
                int table = FIRST_TABLE + spine;
                script.append(family.ip() + " rule del pref " + table + " 2>/dev/null || true\n");
                script.append(family.ip() + " rule add pref " + table + " fwmark " + table + " lookup " + table + "\n");
                script.append(
                        nextHops.isEmpty()
                                ? "# Have the routing daemon put the routes through spine %d in table %d\n"
                                        .formatted(spine, table)
                                : """
                                %1$s route flush table %2$d 2>/dev/null || true
                                %3$s ||
                                  echo "The mark of spine %4$d takes the ordinary routes until %5$s can be reached." >&2
                                """.formatted(
                                                family.ip(),
                                                table,
                                                route(family, spine, nextHops),
                                                spine,
                                                nextHops.get(spine)));
            }
        }
        return script.toString();
    }

    /**
     * Follows {@link #paths}. The kernel drops a route when its port is set down or loses its address, and takes none through such a
     * port. So this leaves a loop that puts them back, until the nftables table is replaced or deleted.
     */
    String routeKeeper(List<String> nextHops) {
        StringBuilder routes = new StringBuilder();
        for (Family family : families(nextHops)) {
            for (int spine = 0; spine < nextHops.size(); spine++) {
                routes.append("    " + route(family, spine, nextHops) + " || true\n");
            }
        }
        return """
                # Puts a spine's route back when its port returns. It ends with the table %1$s.
                keeper=keeper_$$_$(date +%%s)
                nft add chain inet %1$s "$keeper"
                (
                  trap '' HUP
                  cd /
                  while sleep 1; nft list chain inet %1$s "$keeper"; do
                %2$s  done
                ) </dev/null >/dev/null 2>&1 &
                """.formatted(PATHS_TABLE, routes);
    }

    /** Those of the hosts' addresses. An IPv6 packet can have no IPv4 next hop, and is then left to the ordinary routes. */
    List<Family> families(List<String> nextHops) {
        return Stream.of(Family.values())
                .filter(family -> !addresses(family, rack -> true).isEmpty())
                .filter(family -> family == Family.IP || nextHops.stream().allMatch(family::has))
                .toList();
    }

    private String steering(Family family, int rack) {
        String own = addresses(family, other -> other == rack);
        String others = addresses(family, other -> other != rack);
        return own.isEmpty() || others.isEmpty()
                ? ""
                : "%1$s dscp != 0 %1$s saddr { %2$s } %1$s daddr { %3$s } fib saddr . iif oif exists meta mark set %1$s dscp map %4$s"
                        .formatted(
                                family.name().toLowerCase(Locale.ROOT),
                                own,
                                others,
                                map((spine, linkClass) -> FIRST_TABLE + spine, Integer::toString));
    }

    private String addresses(Family family, IntPredicate inRack) {
        return topology.serving()
                .filter(host -> inRack.test(topology.rackOf(host)))
                .mapToObj(host -> topology.hosts().get(host).address())
                .filter(family::has)
                .distinct()
                .collect(Collectors.joining(", "));
    }

    /** The commands that set a spine's route. They fail while its port is down. */
    private static String route(Family family, int spine, List<String> nextHops) {
        String hop = nextHops.get(spine);
        String route = family.ip() + " route replace default table " + (FIRST_TABLE + spine) + " via "
                + (family.has(hop) ? "" : "inet6 ") + hop.replace("%", " dev ");
        return namesPort(hop)
                ? route
                : "%1$s=$(narrowest -%2$d %3$s \"$%1$s\"); %4$s ${%1$s:+dev ${%1$s#* }}"
                        .formatted("port" + spine, (Family.IP.has(hop) ? Family.IP : Family.IP6).version, hop, route);
    }

    /** After a percent sign, as a link-local hop must. */
    private static boolean namesPort(String hop) {
        return hop.contains("%");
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

    /**
     * Lines for {@code tc -batch} that set the rates of a port's {@link #queues}. Classes only order shuffles among themselves, so
     * class 0, which has all unmarked traffic, is promised one half of the link, and the others together the other half.
     */
    public String rates(String port, long bytesPerSecond) {
        // A millisecond's worth, or timers would set the pace.
        long burstBytes = Math.max(12_000, bytesPerSecond / 1000);
        String line = "class replace dev " + port + " parent %s classid 1:%s htb rate %sbps ceil " + bytesPerSecond
                + "bps burst " + burstBytes + " cburst " + burstBytes + " quantum 1514";
        long half = 1 + bytesPerSecond / 2;
        long floor = 1 + (long) ((double) bytesPerSecond * CLASS_FLOOR);
        return line.formatted("1:", 1, bytesPerSecond) + "\n" + line.formatted("1:1", 2, half) + "\n"
                + eachClass(linkClass -> linkClass == 0
                        ? line.formatted("1:1", FIRST_CLASS_ID, half)
                        : line.formatted("1:2", FIRST_CLASS_ID + linkClass, floor) + " prio " + linkClass);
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
