package io.foreflow.agent.marks;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.foreflow.common.model.CodePoints;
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
        assumeTrue(new ProcessBuilder("unshare", "--net", "true").start().waitFor() == 0, "needs root, for nftables");
        List<String> command = new ArrayList<>(
                List.of("timeout -s KILL 120 unshare --net --pid --mount-proc --kill-child".split(" ")));
        command.addAll(java(Reducer.class, address, signal, dscp));

        assertThat(run(command)).contains("still marked: " + stays);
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
