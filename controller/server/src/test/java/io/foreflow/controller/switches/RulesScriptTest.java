package io.foreflow.controller.switches;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.foreflow.common.BadInputException;
import io.foreflow.common.model.CodePoints;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import picocli.CommandLine;

/** Runs what {@code foreflow rules} prints on a leaf in a network namespace, whose ordinary routes all go to spine 1. */
@Timeout(120)
class RulesScriptTest {
    private static final String LEAF = """
            mount -t tmpfs none /run
            ip netns add host; ip netns add spines
            sysctl -qw net.ipv4.ip_forward=1 net.ipv4.conf.all.rp_filter=0 net.ipv4.conf.default.rp_filter=0
            ip link add host type veth peer name leaf netns host
            ip address add 10.0.0.254/24 dev host; ip link set host up
            ip -n host address add 10.0.0.1/24 dev leaf; ip -n host address add 10.0.0.2/24 dev leaf
            ip -n host link set leaf up; ip -n host route add default via 10.0.0.254
            for s in 0 1; do
              ip link add spine$s type veth peer name leaf$s netns spines
              ip address add 10.100.$s.1/24 dev spine$s; ip address add fd00:$s::1/64 dev spine$s nodad
              ip link set spine$s up
              ip -n spines address add 10.100.$s.2/24 dev leaf$s; ip -n spines link set leaf$s up
            done
            ip -n spines address add 10.1.0.1/32 dev leaf1; ip -n spines route add default via 10.100.1.1
            ip route add 10.1.0.0/24 via 10.100.1.2
            nft add table ip seen
            nft add set ip seen ports '{ type ifname; flags dynamic; }'
            nft add chain ip seen out '{ type filter hook forward priority 0; }'
            nft add rule ip seen out icmp type echo-request add @ports '{ oifname }'

            # Prints the port by which a packet with spine 0's mark leaves.
            way() {
              nft flush set ip seen ports
              until nft list set ip seen ports | grep -o 'spine[01]\\|host'; do
                ip netns exec $1 ping -c1 -W1 -Q4 -I $2 $3 >/dev/null || true
              done
            }
            # Waits for a route in spine 0's table.
            routed() {
              for i in $(seq 100); do
                ip $1 route show table 7600 2>/dev/null | grep -q via && return || sleep 0.2
              done
            }
            """;

    private static final String WIDER_PORT = """
            ip link add mgmt type veth peer name mgmt2; ip link set mgmt up; ip link set mgmt2 up
            ip address add 10.100.200.5/16 dev mgmt; ip address add fd00:ff::5/16 dev mgmt nodad
            """;

    private static final String RETURN = """
            ip link set spine0 up
            ip address replace 10.100.0.1/24 dev spine0; ip address replace fd00::1/64 dev spine0 nodad
            for i in $(seq 100); do
              ip route show table 7600 2>/dev/null | grep -o 'dev spine0' && break || sleep 0.2
            done
            """;

    @TempDir
    Path directory;

    @Test
    void aMarkedPacketForAHostThatWasAddedLaterGoesToThatHost() throws Exception {
        print("10.0.0.1", "10.1.0.1", "10.100.0.2,10.100.1.2");

        assertThat(onLeaf("sh rules; way host 10.0.0.1 10.1.0.1; way spines 10.1.0.1 10.0.0.2"))
                .isEqualTo("spine0\nhost\n");
    }

    /** As when that spine has lost its link to the far rack. */
    @Test
    void aMarkedPacketThatASpineSendsBackTakesTheOrdinaryRoutes() throws Exception {
        print("10.0.0.1", "10.1.0.2", "10.100.0.2,10.100.1.2");

        assertThat(onLeaf("""
                        sh rules; way host 10.0.0.1 10.1.0.2
                        ip -n spines address add 10.0.0.1/32 dev leaf1; way spines 10.0.0.1 10.1.0.2
                        """)).isEqualTo("spine0\nspine1\n");
    }

    @Test
    void theClassesTogetherKeepAboutHalfOfALinkThatUnmarkedTrafficFills() throws Exception {
        print("10.0.0.1", "10.1.0.1", "10.100.0.2,10.100.1.2", "100kbit/s");

        String sent = onLeaf("""
                sh rules; way host 10.0.0.1 10.1.0.1 >/dev/null; ip netns exec host ping -c1 -W5 10.1.0.1 >/dev/null
                sent() { tc -s class show dev spine1 classid 1:$1 | sed -n 's/^ Sent \\([0-9]*\\).*/\\1/p'; }
                both() { until [ $(($(sent 10) + $(sent 11))) -gt $1 ]; do sleep 0.05; done; }
                for tos in 0 %d; do for i in $(seq 8); do
                  ip netns exec host ping -q -l3 -i0.2 -s1000 -Q$tos -I 10.0.0.1 10.1.0.1 >/dev/null &
                done; done
                both 40000; unmarked=$(sent 10) marked=$(sent 11); both $((unmarked + marked + 50000))
                unmarked=$(($(sent 10) - unmarked)) marked=$(($(sent 11) - marked))
                echo $((100 * marked / (marked + unmarked)))
                """.formatted(new CodePoints(2, 5).of(1, 1) << 2));

        assertThat(Integer.parseInt(sent.strip())).as("the marked percentage").isBetween(35, 65);
    }

    @Test
    void aPortThatIsDownIsNamedAndPassedOverUntilItReturns() throws Exception {
        print("10.0.0.1", "10.1.0.1", "10.100.0.2,10.100.1.2");

        assertThat(onLeaf("""
                        ip link set spine0 down; sh rules 2>said; grep -o 'mark of spine .' said
                        ip route show table 7601 | grep -o spine1; tc qdisc show dev spine1 | grep -o htb
                        way host 10.0.0.1 10.1.0.1
                        ip link set spine0 up; routed -4; way host 10.0.0.1 10.1.0.1
                        """)).isEqualTo("mark of spine 0\nspine1\nhtb\nspine1\nspine0\n");
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = ' ',
            value = {
                "-4 10.0.0.1 10.1.0.1 10.100.0.2,10.100.1.2",
                "-4 10.0.0.1 10.1.0.1 fe80::2%spine0,fe80::2%spine1",
                "-6 fd01::1 fd02::1 fe80::2%spine0,fd00:1::2",
                "-6 10.0.0.1 fd02::1 fe80::2%spine0,fd00:1::2"
            })
    void aRouteOutlastsAFlapOfItsPort(String family, String near, String far, String hops) throws Exception {
        print(near, far, hops);

        assertThat(onLeaf(
                        "sh rules; ip link set spine0 down; ip link set spine0 up; routed %1$s; ip %1$s route show table 7600"
                                .formatted(family)))
                .contains("dev spine0");
    }

    /** A port that is set down loses its IPv6 addresses too. */
    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "10.100.0.2,10.100.1.2|sh rules; ip link set spine0 down",
                "10.100.0.2,10.100.1.2|ip link set spine0 down; sh rules 2>said",
                "10.100.0.2,10.100.1.2|sh rules; ip -4 address flush dev spine0",
                "fd00::2,fd00:1::2|sh rules; ip link set spine0 down"
            })
    void aPortWithAWiderSubnetNeverStandsInForAnUplink(String hops, String fault) throws Exception {
        print("10.0.0.1", "10.1.0.1", hops);

        assertThat(onLeaf(WIDER_PORT + fault + "; sleep 3; ip route show table 7600 2>/dev/null || true\n" + RETURN))
                .isEqualTo("dev spine0\n");
    }

    @Test
    void aRouteMovesToAnUplinkThatGetsItsAddressLate() throws Exception {
        print("10.0.0.1", "10.1.0.1", "10.100.0.2,10.100.1.2");

        assertThat(onLeaf(WIDER_PORT + "ip address flush dev spine0; sh rules\n" + RETURN))
                .isEqualTo("dev spine0\n");
    }

    @Test
    void aSecondRunReplacesTheFirstAndDeletingTheTableEndsAll() throws Exception {
        print("10.0.0.1", "10.1.0.1", "10.100.0.2,10.100.1.2");

        assertThat(onLeaf("""
                        left() { until [ $(grep -lax rules /proc/[0-9]*/comm 2>/dev/null | wc -l) = $1 ]; do sleep 0.2; done; echo $1; }
                        chmod +x rules; ./rules; ./rules; left 1; nft delete table inet foreflow_paths; left 0
                        """)).isEqualTo("1\n0\n");
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "10.100.0.2,10.100.1.2|give IPv6 next hops",
                "fe80::2,fe80::2|needs its port",
                "fe80::2%a;b,fe80::2%c|not the name of a Linux interface",
                "[fd00::2],[fd00:1::2]|not an IP address"
            })
    void nextHopsThatCannotWorkAreRefused(String hops, String why) {
        assertThatThrownBy(() -> print("fd01::1", "fd02::1", hops))
                .isInstanceOf(BadInputException.class)
                .hasMessageContaining(why);
    }

    private void print(String near, String far, String hops) throws IOException {
        print(near, far, hops, "1Gbit/s");
    }

    private void print(String near, String far, String hops, String uplink) throws IOException {
        Path topology = Files.writeString(directory.resolve("topology.yaml"), """
                {spines: 2, uplink: %s, marks: paths-and-classes,
                 hosts: [{name: a, address: '%s', rack: 0}, {name: b, address: '%s', rack: 1}]}
                """.formatted(uplink, near, far));
        Files.writeString(
                directory.resolve("rules"),
                CommandLine.populateCommand(
                                new RulesCommand(),
                                topology.toString(),
                                "leaf0",
                                "--next-hops",
                                hops,
                                "--fabric-ports",
                                "spine0,spine1")
                        .text());
    }

    private String onLeaf(String script) throws IOException, InterruptedException {
        assumeTrue(
                inNamespaces("ip -V; tc -V; nft list tables; ping -V").waitFor() == 0,
                "it takes iproute2, nftables, ping and user namespaces");
        Process leaf = inNamespaces(LEAF + script);
        String said = new String(leaf.getInputStream().readAllBytes(), UTF_8);
        assertThat(leaf.waitFor()).as(said).isZero();
        return said;
    }

    private Process inNamespaces(String script) throws IOException {
        String command = "PATH=$PATH:/usr/sbin:/sbin timeout -s KILL 90"
                + " unshare --user --map-root-user --net --pid --mount-proc --kill-child sh -ec \"$0\"";
        return new ProcessBuilder("sh", "-c", command, script)
                .directory(directory.toFile())
                .redirectErrorStream(true)
                .start();
    }
}
