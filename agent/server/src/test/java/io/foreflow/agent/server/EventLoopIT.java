package io.foreflow.agent.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.foreflow.agent.supervisor.Worker;
import io.foreflow.common.net.Network;
import io.foreflow.common.settings.Address;
import io.foreflow.common.status.StatusClient;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import jdk.jfr.consumer.RecordedEvent;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A real agent under the flight recorder, which names the thread of every read and write of a file. */
@Timeout(120)
class EventLoopIT {
    private static final String MAP = "attempt_17_0001_m_000002_1";
    private static final byte[] REQUEST =
            ("GET /mapOutput?job=job_17_0001&reduce=0&map=" + MAP + " HTTP/1.1\r\n\r\n").getBytes(UTF_8);

    @Test
    void theLoopTouchesNoFileWhenItLogsRecordsSavesOrLooksUp(@TempDir Path directory) throws Exception {
        try (HostFiles host = new HostFiles(directory);
                StatusClient client = new StatusClient(Network.PLAIN)) {
            // An index that is not whole is read again for each request.
            host.write(
                    "disk/usercache/ann/appcache/application_17_0001/output/" + MAP + "/file.out.index", "unfinished");
            // A controller that never answers, so that there is a history.
            Path config = host.agentConfig("framework: {name: hadoop, disks: [disk]}\nhistory: history\n"
                    + "controllers: ['127.0.9.7:" + host.port + "']");
            Path log = directory.resolve("log");
            Process agent = start(config, directory.resolve("files.jfr"), log);
            try {
                await().until(() -> Files.readString(log).contains("Serving host"));
                try (Socket reducer = new Socket(InetAddress.getLoopbackAddress(), host.port)) {
                    host.pass(reducer, REQUEST).close();
                }
                Address status = Address.loopback(host.statusPort);
                Optional<Path> token = Optional.of(directory.resolve("state/admin.token"));
                client.post(status, "/api/mode?mode=observe", token).join();
                client.post(status, "/api/drain?limit=0s", token).join();
                assertThat(agent.waitFor()).isZero();
            } finally {
                agent.destroyForcibly();
            }
            assertThat(log).content().contains("asked for a drain");
        }

        List<RecordedEvent> events = RecordingFile.readAllEvents(directory.resolve("files.jfr"));
        assertThat(events)
                .extracting(EventLoopIT::fileOf)
                .anyMatch(file -> file.endsWith(".index"))
                .anyMatch(file -> file.endsWith(".jsonl"));
        boolean historyInMemory = Files.getFileStore(directory).type().equals("tmpfs");
        assertThat(events.stream()
                        .filter(event -> event.getThread().getJavaName().startsWith("agent-")))
                .isNotEmpty()
                .extracting(EventLoopIT::fileOf)
                .filteredOn(file -> !(historyInMemory && file.endsWith(".jsonl")))
                .as("only what ProgramFiles keeps cached, and devices")
                .allMatch(file -> file.matches(".*\\.(jar|class)|/(dev|proc|sys)/.*")
                        || file.startsWith(System.getProperty("java.home")));
    }

    @Test
    void whatIsKeptCachedIncludesTheJdksClassesAndEveryJarOfAnInstallation(@TempDir Path lib) throws IOException {
        Path jar = Files.createFile(lib.resolve("foreflow.jar"));
        assertThat(ProgramFiles.list(lib + "/*"))
                .contains(jar)
                .anyMatch(file -> file.endsWith("lib/modules"))
                .anyMatch(file -> file.endsWith("libjvm.so"));
    }

    private static Process start(Path config, Path recording, Path log) throws IOException {
        StringBuilder options = new StringBuilder("-XX:StartFlightRecording=settings=none,filename=" + recording
                + ",+foreflow.FileOpen#enabled=true,+foreflow.FileOpen#stackTrace=true");
        for (String event : List.of("FileRead", "FileWrite", "FileForce")) {
            options.append(",+jdk.%s#enabled=true,+jdk.%1$s#threshold=0ms,+jdk.%1$s#stackTrace=true".formatted(event));
        }
        Process agent = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-XX:TieredStopAtLevel=1",
                        options.toString(),
                        "-cp",
                        System.getProperty("java.class.path"),
                        Worker.class.getName(),
                        "AGENT",
                        config.toString())
                .redirectError(log.toFile())
                .start();
        agent.getOutputStream().write(0);
        agent.getOutputStream().flush();
        return agent;
    }

    /** Standard output and error have no name. */
    private static String fileOf(RecordedEvent event) {
        return Objects.requireNonNullElse(event.getString("path"), "a standard stream");
    }
}
