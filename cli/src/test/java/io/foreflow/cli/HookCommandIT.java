package io.foreflow.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.foreflow.lab.harness.launch.Jvm;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import javax.tools.ToolProvider;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HookCommandIT {
    private static final String JAVA =
            Path.of(System.getProperty("java.home"), "bin", "java").toString();

    private record Said(int status, String out, String err) {}

    private final List<Process> started = new ArrayList<>();

    @TempDir
    private Path home;

    @AfterEach
    void stop() {
        started.forEach(Process::destroyForcibly);
    }

    @Test
    void thePrintedOptionLoadsTheHook() throws Exception {
        Said option = hook("--dir", home.toString());

        assertThat(option.out().lines()).hasSize(1);
        Process server = server(option.out().strip());
        assertThat(attach(server, home).out()).contains("already in");
    }

    @Test
    void tasksAreSteeredByASecondOptionOrInARunningServer() throws Exception {
        assertThat(hook("--dir", home.toString(), "--steer-tasks").out())
                .endsWith("=" + home + " -Dforeflow.hook.tasks=true\n");
        Process server = server(hook("--dir", home.toString()).out().strip());

        assertThat(hook("--attach", Long.toString(server.pid()), "--dir", home.toString(), "--steer-tasks")
                        .out())
                .contains("already in", "Tasks that it launches from now on get the hook too");
    }

    @Test
    void theHookAttachesOnceAndToOneDirectory() throws Exception {
        Process server = server();

        assertThat(attach(server, home).out()).contains("The hook is in process " + server.pid());
        Said elsewhere = attach(server, home.resolve("other"));
        assertThat(elsewhere.status()).isEqualTo(2);
        assertThat(elsewhere.err()).contains("has a hook for " + home);
    }

    @Test
    void attachingFailsForAServerThatTheHookLeavesAlone() throws Exception {
        Path source = Files.writeString(
                home.resolve("TransportContext.java"), "package org.apache.spark.network; class TransportContext {}");
        ToolProvider.getSystemJavaCompiler()
                .run(null, null, null, "-proc:none", "-d", home.toString(), source.toString());
        Process server =
                server("-cp", "target/test-classes:" + home, "-Dload=org.apache.spark.network.TransportContext");

        Said said = attach(server, home);

        assertThat(said.status()).isEqualTo(2);
        assertThat(said.err()).contains("leaves spark alone: this is Spark of no stated version");
    }

    @Test
    void attachingSignalsNoProcessThatWouldDieOfTheSignal() throws Exception {
        Process cat = new ProcessBuilder("cat").start();
        started.add(cat);
        Process deaf = server("-Xrs");

        assertThat(attach(cat, home).err()).contains("not a Java program");
        assertThat(attach(deaf, home).err()).contains("would die");
        assertThat(List.of(cat, deaf)).allMatch(Process::isAlive);
        assertThat(hook("--attach", "99999999").err()).contains("no process 99999999");
    }

    @Test
    void theCommandPrintsNothingThatWouldStopAServer() throws Exception {
        Said spaced = hook("--dir", "/run/my agent");

        assertThat(spaced.status()).isEqualTo(2);
        assertThat(spaced.out()).isEmpty();
        assertThat(spaced.err()).contains("spaces");
    }

    private Said attach(Process server, Path directory) throws Exception {
        return hook("--attach", Long.toString(server.pid()), "--dir", directory.toString());
    }

    private Said hook(String... arguments) throws Exception {
        List<String> command = new ArrayList<>(List.of(JAVA, "-cp", System.getProperty("java.class.path")));
        command.addAll(List.of("-Dforeflow.home=" + Jvm.home(), Main.class.getName(), "hook"));
        command.addAll(List.of(arguments));
        Path out = home.resolve("out");
        Path err = home.resolve("err");
        int status = new ProcessBuilder(command)
                .redirectOutput(out.toFile())
                .redirectError(err.toFile())
                .start()
                .waitFor();
        return new Said(status, Files.readString(out), Files.readString(err));
    }

    private Process server(String... options) throws IOException {
        List<String> command = new ArrayList<>(List.of(JAVA, "-cp", "target/test-classes"));
        command.addAll(List.of(options));
        command.add(Idle.class.getName());
        Process server = new ProcessBuilder(command).start();
        started.add(server);
        assertThat(server.inputReader().readLine()).isEqualTo("started");
        return server;
    }

    static final class Idle {
        private Idle() {}

        public static void main(String[] arguments) throws IOException, ClassNotFoundException {
            Class.forName(System.getProperty("load", Idle.class.getName()));
            System.out.println("started");
            System.out.println(System.in.read());
        }
    }
}
