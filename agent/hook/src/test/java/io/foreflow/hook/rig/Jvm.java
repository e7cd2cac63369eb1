package io.foreflow.hook.rig;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.Writer;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.FutureTask;

/** A child process that answers in lines. */
public final class Jvm implements AutoCloseable {
    private final Process process;
    private final BufferedReader out;
    private final Path log;

    Jvm(List<String> launcher, String javaHome, List<String> arguments, Path log) throws IOException {
        List<String> command = new ArrayList<>(launcher);
        command.addAll(List.of(
                javaHome + "/bin/java", "-Xmx256m", "-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1", "-XX:-UsePerfData"));
        // Otherwise three collections in four leave megabytes of garbage, which a footprint would count.
        command.add("-XX:MarkSweepAlwaysCompactCount=1");
        command.addAll(arguments);
        this.log = log;
        process = new ProcessBuilder(command)
                .redirectError(Redirect.appendTo(log.toFile()))
                .start();
        out = process.inputReader(UTF_8);
    }

    public String line() throws IOException {
        String line = out.readLine();
        assertThat(line).as("the process ended: %s", log()).isNotNull();
        return line;
    }

    /** A server that logs to its standard output would stop once the pipe was full. */
    public void discardOutput() {
        new Thread(new FutureTask<>(() -> out.transferTo(Writer.nullWriter()))).start();
    }

    public String ask() throws IOException {
        tell("");
        return line();
    }

    public void tell(String line) throws IOException {
        process.getOutputStream().write((line + "\n").getBytes(UTF_8));
        process.getOutputStream().flush();
    }

    public int awaitExit() throws InterruptedException {
        return process.waitFor();
    }

    public long pid() {
        return process.pid();
    }

    public List<String> openFiles() throws IOException {
        Process list = new ProcessBuilder("find", "/proc/" + pid() + "/fd", "-printf", "%l\\n")
                .redirectError(Redirect.DISCARD)
                .start();
        return list.inputReader(UTF_8).lines().toList();
    }

    /** Linux keeps the first 15 letters of each. */
    public List<String> threadNames() throws IOException {
        return ofEachThread("comm");
    }

    /** Whether a thread whose name begins like this pattern is running, or waiting for a core. */
    public boolean hasRunnableThread(String namePattern) throws IOException {
        return ofEachThread("stat").stream().anyMatch(stat -> stat.matches("\\d+ \\((" + namePattern + ").*\\) R .*"));
    }

    private List<String> ofEachThread(String file) throws IOException {
        Process list = new ProcessBuilder("sh", "-c", "cat /proc/" + pid() + "/task/*/" + file)
                .redirectError(Redirect.DISCARD)
                .start();
        return list.inputReader(UTF_8).lines().toList();
    }

    public void signal(String name) throws Exception {
        assertThat(new ProcessBuilder("sh", "-c", "kill -" + name + " " + pid())
                        .start()
                        .waitFor())
                .isZero();
    }

    public String log() throws IOException {
        return Files.readString(log);
    }

    @Override
    public void close() {
        // onExit goes by the process ID, so for one that ended long ago it would wait for whoever has that now.
        if (process.isAlive()) {
            process.destroyForcibly().onExit().join();
        }
    }
}
