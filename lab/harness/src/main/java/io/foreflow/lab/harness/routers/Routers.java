package io.foreflow.lab.harness.routers;

import io.foreflow.common.model.CodePoints;
import io.foreflow.common.model.NodeId;
import io.foreflow.common.model.NodeId.Role;
import io.foreflow.common.model.Topology;
import io.foreflow.controller.switches.LinuxRules;
import java.io.IOException;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Builds a leaf-spine fabric of Linux routers, each in a network namespace named for it, with the rules that
 * {@code foreflow rules} prints. Every process stays in the lab's own namespace, which has one link for each host.
 */
public final class Routers {
    /** Or one segment of 64 kB would stand for dozens of packets in a slow link's queue. */
    private static final String LINK_UP = " gso_max_segs 4 up\n";

    /** Hash policy 1 would reuse the sending socket's own hash, which no real switch can see. */
    private static final String ROUTER_SETTINGS = """
            sysctl -qw net.ipv4.ip_forward=1 net.ipv4.conf.all.rp_filter=0 net.ipv4.conf.default.rp_filter=0 \
                net.ipv4.fib_multipath_hash_policy=3 net.ipv4.fib_multipath_hash_fields=0x37 \
                net.ipv4.conf.all.ignore_routes_with_linkdown=1 net.ipv4.icmp_errors_use_inbound_ifaddr=1
            """;

    /** A packet from one host's address to another's must leave by a link, though both addresses are here. */
    private static final String LAB_SETTINGS = """
            sysctl -qw net.ipv4.conf.all.accept_local=1 net.ipv4.conf.all.rp_filter=0 \
                net.ipv4.conf.default.rp_filter=0 net.ipv4.tcp_no_metrics_save=1
            ip rule add pref 100 lookup local
            ip rule del pref 0
            """;

    private static final int FIRST_HOST_TABLE = 1000;

    final RouterPlan plan;
    final Topology topology;
    final LinuxRules rules;

    public Routers(RouterPlan plan, Topology topology) {
        this.plan = plan;
        this.topology = topology;
        this.rules = new LinuxRules(topology, CodePoints.of(topology).orElseThrow());
    }

    /** They last as long as the process, so a later policy's run finds them there. */
    public void buildOnce() throws IOException {
        if (!Shell.run("ip netns list").isBlank()) {
            return;
        }
        Shell.run(LAB_SETTINGS);
        for (NodeId router : plan.routers()) {
            Shell.run("ip netns add " + router);
            Shell.runIn(router.toString(), ROUTER_SETTINGS + rules.classes());
        }
        for (NodeId leaf : plan.leaves()) {
            for (NodeId spine : plan.spines()) {
                Shell.run("ip -n %1$s link add name %2$s type veth peer name %1$s netns %2$s".formatted(leaf, spine));
            }
            for (NodeId host : plan.hostsOf(leaf)) {
                attach(host, leaf);
            }
        }
        for (NodeId router : plan.routers()) {
            StringBuilder script = new StringBuilder();
            for (NodeId other : plan.neighbours(router)) {
                script.append(port(other, plan.linkAddress(router, other)))
                        .append(rules.queues(other.toString(), topology.uplink()));
            }
            Shell.runIn(router.toString(), script.toString());
        }
        for (NodeId leaf : plan.leaves()) {
            List<String> nextHops = plan.spines().stream()
                    .map(spine -> plan.linkAddress(spine, leaf))
                    .toList();
            Shell.runIn(leaf.toString(), rules.paths(leaf.index(), nextHops) + translation());
        }
        route((rack, spine) -> true);
    }

    /** Does what a routing protocol would: every pair of racks uses the spines that have live links to both. */
    void route(BiPredicate<Integer, Integer> isUp) throws IOException {
        StringBuilder script = new StringBuilder();
        for (NodeId router : plan.routers()) {
            script.append("ip -n " + router + " -batch - <<'END'\n");
            for (NodeId to : plan.leaves()) {
                String hops = plan.neighbours(router).stream()
                        .filter(next -> router.role() == Role.SPINE
                                ? next.equals(to) && isUp.test(to.index(), router.index())
                                : isUp.test(router.index(), next.index()) && isUp.test(to.index(), next.index()))
                        .map(next -> " nexthop via " + plan.linkAddress(next, router))
                        .collect(Collectors.joining());
                if (!to.equals(router) && !hops.isEmpty()) {
                    script.append("route replace " + plan.rackPrefix(to.index()) + hops + "\n");
                }
            }
            script.append("END\n");
        }
        Shell.run(script.toString());
    }

    private void attach(NodeId host, NodeId leaf) throws IOException {
        String address = plan.hostAddress(host.index());
        String way = "via " + plan.gateway(host.index()) + " dev " + host + " src " + address + " congctl cubic";
        // A host's own queue knows no classes, and pushes back instead of dropping.
        Shell.run("ip link add name %1$s type veth peer name %1$s netns %2$s\n".formatted(host, leaf)
                + port(host, address)
                + """
                tc qdisc add dev %1$s root tbf rate %2$dbps burst 24k limit 4m
                ip route add %3$s.0/24 %4$s
                ip route add 10.0.0.0/8 %4$s table %5$d
                ip route add throw %6$s table %5$d
                ip rule add pref 10 from %6$s iif lo lookup %5$d
                """.formatted(
                                host,
                                topology.nic().bytesPerSecond(),
                                plan.dialSubnet(host.index()),
                                way,
                                FIRST_HOST_TABLE + host.index(),
                                address));
        Shell.runIn(
                leaf.toString(),
                port(host, plan.gateway(host.index())) + rules.queues(host.toString(), topology.nic()));
    }

    private static String port(NodeId other, String address) {
        return "ip address add " + address + "/24 dev " + other + "\nip link set " + other + LINK_UP;
    }

    /** See {@link RouterPlan#dialAddress}. A packet that a move has put out of order must be translated too. */
    private String translation() {
        String pairs = IntStream.range(0, topology.hosts().size())
                .mapToObj(to -> "0.0.0." + (1 + to) + " : " + plan.hostAddress(to))
                .collect(Collectors.joining(", "));
        return """
                nft -f - <<'END'
                table ip dial {
                  chain translate {
                    type nat hook prerouting priority dstnat
                    ip daddr 172.16.0.0/16 dnat to ip daddr & 0.0.0.255 map { %s }
                  }
                }
                END
                sysctl -qw net.netfilter.nf_conntrack_tcp_be_liberal=1
                """.formatted(pairs);
    }
}
