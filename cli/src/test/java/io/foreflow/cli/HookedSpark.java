package io.foreflow.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.MissingNode;
import io.foreflow.common.settings.Address;
import io.foreflow.lab.harness.framework.HomeFiles;
import io.foreflow.lab.harness.launch.Child;
import io.foreflow.lab.harness.launch.Jvm;
import io.foreflow.lab.harness.launch.Sandbox;
import java.io.IOException;
import java.io.InputStream;
import java.net.Proxy;
import java.net.URI;
import java.net.URLConnection;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * A standalone Spark with its default timeouts and retries, the hook, and one agent. Its two workers have different
 * addresses, so that their executors fetch from each other. They share the first one's shuffle service, which listens on both.
 */
final class HookedSpark implements AutoCloseable {
    private static final String EXECUTOR_OPTIONS = "-XX:+UseSerialGC -XX:TieredStopAtLevel=1 -XX:-UsePerfData";

    private final Sandbox sandbox = Sandbox.open(0);
    private final Address master = sandbox.address();
    private final int servicePort = sandbox.port();
    private final int statusPort = sandbox.port();
    private final Path home = sandbox.directory("spark");
    private final Path work = sandbox.directory("work");
    private final String hook =
            "-javaagent:" + Jvm.home().resolve("agent/foreflow-hook.jar") + "=" + sandbox.directory("hook");
    private final boolean hasService;
    private String serviceOption = hook;
    private String moreAgentKeys = "";
    final Path disk = sandbox.directory("disk");

    HookedSpark(boolean hasService) {
        this.hasService = hasService;
    }

    /** In place of the hook, the service gets the manual's logger. Its file rolls over far more often. */
    Path logInsteadOfHook() throws IOException {
        Path logs = sandbox.directory("logs");
        List<String> logger = Files.readAllLines(Jvm.home().resolve("docs/no-jar.md")).stream()
                .filter(line -> line.matches(" {4}(appender|logger)\\..*"))
                .map(line -> line.replace("/var/log/spark", logs.toString()).replace("20MB", "200KB"))
                .toList();
        String console = """
                rootLogger = info, console
                appender.console.type = Console
                appender.console.name = console
                """;
        serviceOption = "-Dlog4j2.configurationFile="
                + Files.writeString(logs.resolve("log4j2.properties"), console + String.join("\n", logger));
        moreAgentKeys = "service_log: '" + logs.resolve("sent.log") + "'";
        return logs.resolve("sent.log");
    }

    /** Returns the application's driver. */
    Child run(String mainClass) throws IOException {
        Files.createFile(home.resolve("RELEASE"));
        HomeFiles.linkJars("lab/workloads/spark", sandbox.directory("spark/jars"));
        sandbox.start(
                        "master",
                        spark("org.apache.spark.deploy.master.Master", master.host())
                                .options("-Dspark.master.rest.enabled=false")
                                .arguments("--host", master.host(), "--port", master.port(), "--webui-port", 0))
                .awaitListening(master);
        for (int worker = 1; worker <= 2; worker++) {
            startWorker(worker, hasService && worker == 1);
        }
        Map<String, Object> settings = new HashMap<>(Map.of(
                "master",
                "spark://" + master,
                "ui.enabled",
                false,
                "executor.memory",
                "512m",
                "shuffle.service.enabled",
                hasService,
                "shuffle.service.port",
                servicePort,
                "executor.extraJavaOptions",
                EXECUTOR_OPTIONS + (hasService ? "" : " " + hook)));
        Jvm driver = spark(mainClass, master.host()).heapMegabytes(600);
        settings.forEach((name, value) -> driver.options("-Dspark." + name + "=" + value));
        return sandbox.start("driver", driver);
    }

    private void startWorker(int number, boolean serves) {
        String address = sandbox.loopback(0, number);
        Jvm worker = spark("org.apache.spark.deploy.worker.Worker", address)
                .environment("SPARK_LOCAL_DIRS", disk)
                .arguments("--host", address, "--webui-port", 0, "--cores", 2, "--memory", "1g")
                .arguments("--work-dir", work, "spark://" + master);
        if (serves) {
            worker.options(
                    serviceOption,
                    "-Dspark.shuffle.service.enabled=true",
                    "-Dspark.shuffle.service.port=" + servicePort);
        }
        Child started = sandbox.start("worker" + number, worker);
        started.await("register", () -> started.readLog().contains("Successfully registered with master"));
    }

    private Jvm spark(String mainClass, String address) {
        Jvm jvm = Jvm.of(home.resolve("jars") + "/*", mainClass)
                .environment("SPARK_HOME", home)
                .environment("SPARK_SCALA_VERSION", "2.13")
                .environment("SPARK_LOCAL_IP", address)
                .environment("SPARK_LOCAL_HOSTNAME", address)
                .options(
                        "-Dspark.authenticate=true",
                        "-Dspark.authenticate.secret=" + home.getParent().getFileName());
        Stream.of("java.lang", "java.lang.invoke", "java.nio", "java.util", "sun.nio.ch")
                .forEach(name -> jvm.options("--add-opens=java.base/" + name + "=ALL-UNNAMED"));
        return jvm;
    }

    Child startAgent() throws IOException {
        Path etc = sandbox.directory("etc");
        Files.writeString(
                etc.resolve("topology.yaml"),
                "{uplink: 10Gbit/s, hosts: [{name: w0, address: %s, rack: 0}]}".formatted(sandbox.loopback(0, 1)));
        Path settings = Files.writeString(
                etc.resolve("agent.yaml"),
                """
                host: 0
                topology: topology.yaml
                framework: {name: spark, disks: ['%s'], logs: ['%s']}
                hook: '%s'
                status: %d
                """.formatted(disk, work, sandbox.directory("hook"), statusPort) + moreAgentKeys);
        return sandbox.start("agent", Jvm.asShippedAgent("agent", "--config", settings));
    }

    /** The agent's, or a missing node while it does not answer. */
    JsonNode status() {
        try {
            return new ObjectMapper().readTree(get("/api/status"));
        } catch (IOException e) {
            return MissingNode.getInstance();
        }
    }

    String metrics() throws IOException {
        return get("/metrics");
    }

    private String get(String path) throws IOException {
        URLConnection page =
                URI.create("http://127.0.0.1:" + statusPort + path).toURL().openConnection(Proxy.NO_PROXY);
        page.setReadTimeout(10_000);
        try (InputStream body = page.getInputStream()) {
            return new String(body.readAllBytes(), UTF_8);
        }
    }

    String executorsLogs() throws IOException {
        StringBuilder logs = new StringBuilder();
        try (Stream<Path> files = Files.walk(work)) {
            for (Path log : files.filter(file -> file.endsWith("stderr")).toList()) {
                logs.append(Files.readString(log));
            }
        }
        return logs.toString();
    }

    @Override
    public void close() {
        sandbox.close();
    }
}
