package io.foreflow.agent.marks;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.foreflow.common.model.CodePoints;
import io.foreflow.linux.SocketDiagnostics;
import io.foreflow.linux.SocketDiagnostics.Ends;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.StandardProtocolFamily;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** On the real kernel, in a network of its own. One process is both server and agent, so a signal strikes both. */
class MarkExpiryTest {
    private static final int PORT = 7337;
    /** A larger fabric would use it, but this agent never gives it. */
    private static final int SITES_OWN = 14;

    /** A kill, after which the port's marks are renewed as they would be for a new server. */
    private static final String REPLACED = "9";

    @ParameterizedTest
    @CsvSource({
        "10.9.0.1, STOP, 7, false",
        "10.9.0.1, KILL, 57, false",
        "10.9.0.1, " + REPLACED + ", 57, false",
        "fd00::1, STOP, 1, false",
        "10.9.0.1, CONT, 7, true",
        "10.9.0.1, STOP, 46, true",
        "10.9.0.1, STOP, " + SITES_OWN + ", true"
    })
    void aPausedOrKilledServersBytesArriveWithoutForeflowsMarks(
            String address, String signal, String dscp, boolean stays) throws Exception {
        assertThat(runInOwnNetwork(Reducer.class, address, signal, dscp)).contains("still marked: " + stays);
    }

    @ParameterizedTest
    @CsvSource({"10.9.0.1, ip", "fd00::1, ip6"})
    void linuxMarksOneListedConnectionUntilItsMarkIsEndedOrNotRenewed(String address, String protocol)
            throws Exception {
        assertThat(runInOwnNetwork(Pipelines.class, address, protocol).lines())
                .containsSubsequence(
                        "listed: true",
                        "marked: [7]",
                        "its neighbour: [0]",
                        "ended: [0]",
                        "moved: [57]",
                        "with a DSCP of its own: [46]",
                        "not renewed: [0]",
                        "the rules load from their listing");
    }

    private static String runInOwnNetwork(Class<?> main, String... arguments) throws Exception {
        assumeTrue(new ProcessBuilder("unshare", "--net", "true").start().waitFor() == 0, "needs root, for nftables");
        List<String> command = new ArrayList<>(
                List.of("timeout -s KILL 120 unshare --net --pid --mount-proc --kill-child".split(" ")));
        command.addAll(java(main, arguments));
        return run(command);
    }

    /** Two connections to one port, of which the agent steers the first. Each step prints the DSCPs that arrive. */
    static final class Pipelines {
        private final MarkExpiry expiry = new MarkExpiry();
        private final SocketChannel[] senders = new SocketChannel[2];
        private final SocketChannel[] receivers = new SocketChannel[2];
        private final Ends ends;

        private Pipelines(String address) throws IOException {
            InetSocketAddress server = new InetSocketAddress(address, PORT);
            var family = address.contains(":") ? StandardProtocolFamily.INET6 : StandardProtocolFamily.INET;
            ServerSocketChannel listener = ServerSocketChannel.open().bind(server);
            for (int i = 0; i < 2; i++) {
                senders[i] = SocketChannel.open(family);
                senders[i].connect(server);
                receivers[i] = listener.accept();
            }
            ends = new Ends((InetSocketAddress) senders[0].getLocalAddress(), server);
        }

        public static void main(String[] args) throws Exception {
            shell("""
                    ip link set lo up; ip address add %s dev lo
                    nft 'add table inet seen; add set inet seen marks { type mark; flags dynamic; size 64; }'
                    nft 'add chain inet seen in { type filter hook input priority 0; }'
                    for dscp in 0 7 46 57; do
                        nft "add rule inet seen in tcp dport %d meta length > 500 %s dscp $dscp meta mark set $dscp add @marks { meta mark }"
                    done
                    """.formatted(args[0], PORT, args[1]));
            new Pipelines(args[0]).play();
            shell("listing=$(nft list table inet foreflow_marks); nft flush ruleset; echo \"$listing\" | nft -f -");
            System.out.println("the rules load from their listing");
            System.exit(0);
        }

        private void play() throws Exception {
            new SocketDiagnostics()
                    .forEachConnection((listed, info) -> System.out.println("listed: " + listed.equals(ends)));
            while (!expiry.mark(ends, 160, 7)) {
                Thread.sleep(10);
            }
            report("marked", 0, 7);
            report("its neighbour", 1, 7);
            expiry.mark(ends, 160, 7);
            expiry.mark(ends, 0, 7);
            send(0);
            printArrivals("ended");
            report("moved", 0, 57);
            senders[0].setOption(StandardSocketOptions.IP_TOS, 46 << 2);
            report("with a DSCP of its own", 0, 57);
            senders[0].setOption(StandardSocketOptions.IP_TOS, 0);
            expiry.mark(ends, 160, 57);
            Thread.sleep(200);
            send(0);
            printArrivals("not renewed");
        }

        /** It tries again if this thread was so late that the mark may have run out. */
        private void report(String step, int connection, int dscp) throws Exception {
            long beganNanos;
            do {
                shell("nft flush set inet seen marks");
                beganNanos = System.nanoTime();
                expiry.mark(ends, 160, dscp);
                send(connection);
            } while (System.nanoTime() - beganNanos > TimeUnit.MILLISECONDS.toNanos(100));
            printArrivals(step);
        }

        private void send(int connection) throws IOException {
            senders[connection].write(ByteBuffer.allocate(1000));
            receivers[connection].socket().getInputStream().readNBytes(1000);
        }

        private static void printArrivals(String step) throws Exception {
            String set = shell("nft --numeric list set inet seen marks; nft flush set inet seen marks");
            System.out.println(step + ": "
                    + Pattern.compile("0x\\p{XDigit}+")
                            .matcher(set)
                            .results()
                            .map(value -> Integer.decode(value.group()))
                            .toList());
        }
    }

    @Test
    void rulesThatCannotBeLoadedFailTheirCheck(@TempDir Path programs) throws Exception {
        Files.createSymbolicLink(programs.resolve("nft"), Path.of("/bin/false"));
        List<String> command = new ArrayList<>(List.of("env", "PATH=" + programs + ":" + System.getenv("PATH")));
        command.addAll(java(Check.class));

        assertThat(run(command)).contains(MarkExpiry.FIX);
    }

    static final class Check {
        private Check() {}

        public static void main(String[] args) {
            System.out.println(catchThrowable(MarkExpiry::checkLoadable));
        }
    }

    @Test
    void theRulesKnowEveryMark() throws IOException {
        CodePoints all = new CodePoints(CodePoints.COUNT, 1);

        assertThat(Files.readString(Path.of("src/main/resources/io/foreflow/agent/marks/expire-marks.sh")))
                .contains(IntStream.range(0, CodePoints.COUNT)
                        .mapToObj(spine -> Integer.toString(all.of(spine, 0)))
                        .collect(Collectors.joining(" ", "\"", "\"")));
    }

    /** Reads nothing until 200 ms after the signal, so most of the block is then still in the server's socket. */
    static final class Reducer {
        private Reducer() {}

        public static void main(String[] args) throws Exception {
            shell("""
                    ip link set lo up; ip address add %s dev lo
                    nft 'add table inet seen; add chain inet seen in { type filter hook input priority 0; }'
                    """.formatted(args[0]));
            Process server = new ProcessBuilder(java(Server.class, args[0], args[2]))
                    .redirectError(ProcessBuilder.Redirect.INHERIT)
                    .start();
            assertThat(server.inputReader().readLine()).isEqualTo("listening");
            try (Socket socket = new Socket()) {
                socket.setReceiveBufferSize(4096);
                socket.connect(new InetSocketAddress(args[0], PORT));
                assertThat(server.inputReader().readLine()).isEqualTo("written");

                shell("kill -%s %d".formatted(args[1], server.pid()));
                if (args[1].equals("STOP")) {
                    // The other threads run on until the one that takes the signal has had a core.
                    shell("until grep -q '^State:.T' /proc/%d/status; do sleep 0.005; done".formatted(server.pid()));
                }
                if (args[1].equals(REPLACED)) {
                    server.waitFor();
                    MarkExpiry expiry = new MarkExpiry();
                    InetSocketAddress port = new InetSocketAddress(args[0], PORT);
                    var unused = Executors.newSingleThreadScheduledExecutor()
                            .scheduleAtFixedRate(() -> expiry.renew(port, 160, 1), 0, 10, TimeUnit.MILLISECONDS);
                }
                Thread.sleep(200);
                shell("nft add rule inet seen in meta l4proto tcp %s dscp != 0 counter"
                        .formatted(args[0].contains(":") ? "ip6" : "ip"));

                ByteBuffer got = ByteBuffer.allocate(block().length);
                while (got.hasRemaining()) {
                    got.put(socket.getInputStream().readNBytes(got.capacity() / 20));
                    Thread.sleep(30);
                }
                assertThat(got.array()).isEqualTo(block());
                System.out.println(
                        "still marked: " + !shell("nft list table inet seen").contains("packets 0 "));
            }
            System.exit(0);
        }
    }

    static final class Server {
        private Server() {}

        public static void main(String[] args) throws Exception {
            InetSocketAddress own = new InetSocketAddress(args[0], PORT);
            ServerSocketChannel listener = ServerSocketChannel.open(
                            args[0].contains(":") ? StandardProtocolFamily.INET6 : StandardProtocolFamily.INET)
                    .bind(own);
            System.out.println("listening");
            SocketChannel socket = listener.accept();
            int dscp = Integer.parseInt(args[1]);
            int given = dscp == SITES_OWN ? 1 : dscp;
            MarkExpiry expiry = new MarkExpiry();
            while (!expiry.renew(own, 160, given)) {
                Thread.sleep(10);
            }
            socket.setOption(StandardSocketOptions.IP_TOS, dscp << 2);
            socket.setOption(StandardSocketOptions.SO_SNDBUF, 200_000);
            socket.write(ByteBuffer.wrap(block()));
            System.out.println("written");
            while (expiry.renew(own, 160, given)) {
                Thread.sleep(10);
            }
        }
    }

    private static byte[] block() {
        byte[] block = new byte[100_000];
        new Random(1).nextBytes(block);
        return block;
    }

    private static List<String> java(Class<?> main, String... arguments) {
        List<String> command = new ArrayList<>(List.of(System.getProperty("java.home") + "/bin/java", "-Xmx64m"));
        command.addAll(List.of("-XX:-UsePerfData", "-cp", System.getProperty("java.class.path"), main.getName()));
        command.addAll(List.of(arguments));
        return command;
    }

    private static String shell(String script) throws IOException, InterruptedException {
        return run(List.of("sh", "-ec", "PATH=$PATH:/usr/sbin; " + script));
    }

    private static String run(List<String> command) throws IOException, InterruptedException {
        Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
        String said = new String(process.getInputStream().readAllBytes(), UTF_8);
        assertThat(process.waitFor()).as(said).isZero();
        return said;
    }
}
