package io.foreflow.agent.server;

import static io.foreflow.agent.server.AgentProcess.SOON;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.foreflow.hook.protocol.Events;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import jdk.jfr.consumer.RecordedEvent;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A real agent under the flight recorder, which names the thread of every read and write of a file. */
@Timeout(120)
class EventLoopIT {

    @Test
    void theLoopTouchesNoFileWhenItLogsRecordsSavesOrLooksUp(@TempDir Path directory) throws Exception {
        try (AgentProcess agent = new AgentProcess(directory)) {
            // An index that is not whole is read again for each request.
            String index = "shuffle_0_2_0.index";
            agent.files.write(
                    "disk/blockmgr-a/%02x/%s".formatted(Math.abs((long) index.hashCode()) % 64, index),
                    "unfinished index, of 32 bytes...");
            // A controller that never answers, so that there is a history.
            Process process = agent.start(
                    "history: history\ncontrollers: ['127.0.9.7:" + agent.files.port + "']",
                    recordingTo(directory.resolve("files.jfr")));
            Events hook = agent.connectHook("spark").says();
            InetSocketAddress here = new InetSocketAddress(InetAddress.getLoopbackAddress(), 1);
            hook.connected(1, "spark", here, here);
            hook.opened(1, 1, 1, 0, 0, openBlocks("app", "0", "shuffle_0_2_0"));
            SOON.until(() -> agent.status().at("/sight/unresolved_blocks").asInt() == 1);
            assertThat(agent.mode("observe")).isZero();
            process.destroy();
            process.waitFor();
            assertThat(agent.log()).contains("has set the mode");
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
    void whatIsKeptCachedIncludesTheJdksClassesAndTheJars() throws IOException {
        assertThat(ProgramFiles.list())
                .anyMatch(file -> file.toString().matches(".*/netty-common.*jar"))
                .anyMatch(file -> file.endsWith("lib/modules"))
                .anyMatch(file -> file.endsWith("libjvm.so"));
    }

    private static byte[] openBlocks(String application, String executor, String block) {
        ByteBuffer call = ByteBuffer.allocate(17 + (application + executor + block).length())
                .put((byte) 0);
        call.putInt(application.length()).put(application.getBytes(UTF_8));
        call.putInt(executor.length()).put(executor.getBytes(UTF_8));
        return call.putInt(1).putInt(block.length()).put(block.getBytes(UTF_8)).array();
    }

    private static String recordingTo(Path recording) {
        StringBuilder options = new StringBuilder("-XX:StartFlightRecording=settings=none,filename=" + recording
                + ",+foreflow.FileOpen#enabled=true,+foreflow.FileOpen#stackTrace=true");
        for (String event : List.of("FileRead", "FileWrite", "FileForce")) {
            options.append(",+jdk.%s#enabled=true,+jdk.%1$s#threshold=0ms,+jdk.%1$s#stackTrace=true".formatted(event));
        }
        return options.toString();
    }

    /** Standard output and error have no name. */
    private static String fileOf(RecordedEvent event) {
        return Objects.requireNonNullElse(event.getString("path"), "a standard stream");
    }
}
