package io.foreflow.hook.namenode;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.foreflow.hook.protocol.ClusterAdvice;
import io.foreflow.hook.rig.HadoopLine;
import io.foreflow.hook.rig.Host;
import io.foreflow.hook.rig.Jvm;
import io.foreflow.lab.fixtures.Ports;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.awaitility.core.ConditionFactory;

/**
 * A real HDFS whose hosts are loopback addresses, 127.0.RACK.HOST. Each NameNode is a process of its own, with the host's hook.
 * {@code -Dnamenode.classpath=PATH} runs those on another release, and {@code -Dnamenode.java=HOME} on another Java.
 */
final class Racks {
    static final int BLOCK_BYTES = 64 << 10;
    static final String FAILED = "failed: ";
    static final String TOOLS = "org.apache.hadoop.hdfs.tools.";

    private static final String NAME_NODE = "org.apache.hadoop.hdfs.server.namenode.NameNode";
    private static final String OWN_JAVA = System.getProperty("java.home");

    record DataHost(String address, String uuid, String state, long capacityBytes, List<String> disks) {
        int key() {
            return ClusterAdvice.key(uuid);
        }
    }

    record Replica(String host, String disk, String type) {
        int rack() {
            return rackOf(host);
        }
    }

    final List<String> addresses = new ArrayList<>();
    final List<Jvm> nameNodes = new ArrayList<>();

    private final Host host;
    private final Path home;
    private final Map<String, Object> settings = new HashMap<>();
    private final Ports ports;
    private final Jvm workers;

    /** Racks and hosts are numbered from 1. Each rack also has an address, .9, that is no DataNode's. */
    Racks(Host host, Path home, int racks, int hostsInRack) throws IOException {
        this.host = host;
        this.home = home;
        ports = host.own(new Ports());
        StringBuilder table = new StringBuilder();
        for (int rack = 1; rack <= racks; rack++) {
            for (int number = 1; number <= 9; number++) {
                table.append("127.0.%d.%d /rack%1$d\n".formatted(rack, number));
                if (number <= hostsInRack) {
                    addresses.add("127.0." + rack + "." + number);
                }
            }
        }
        makePages(home);
        logWarnings(home);
        set("net.topology.node.switch.mapping.impl", "org.apache.hadoop.net.TableMapping");
        set("net.topology.table.file.name", Files.writeString(home.resolve("racks"), table));
        set("dfs.hosts.exclude", Files.writeString(home.resolve("excluded"), ""));
        set("dfs.namenode.name.dir", home + "/names-${number}");
        set("dfs.namenode.http-address", "127.0.0.1:0");
        set("dfs.blocksize", BLOCK_BYTES);
        set("dfs.namenode.fs-limits.min-block-size", 0);
        set("dfs.heartbeat.interval", 1);
        set("dfs.namenode.redundancy.interval.seconds", 1);
        set("dfs.namenode.decommission.interval", 1);
        set("dfs.namenode.safemode.extension", 0);
        set("dfs.namenode.resource.du.reserved", 0);
        set("dfs.namenode.datanode.registration.ip-hostname-check", false);
        // A few threads would be enough to rule a host out, and with it perhaps a rack.
        set("dfs.namenode.redundancy.considerLoad", false);
        set("dfs.namenode.edits.noeditlogchannelflush", true);
        set("dfs.client.block.write.locateFollowingBlock.initial.delay.ms", 20);
        set("dfs.client.block.write.locateFollowingBlock.retries", 12);
        set("dfs.datanode.round-robin-volume-choosing-policy.additional-available-space", 0);
        set("dfs.block.scanner.volume.bytes.per.second", 0);
        workers = host.launch(
                OWN_JAVA, arguments(ownClassPath(), List.of("-Xmx512m"), Workers.class.getName()), "workers.log");
    }

    /** HDFS's jar lacks the servers' pages, without which they do not start. The directory must be on their class path. */
    static void makePages(Path home) throws IOException {
        for (String pages : List.of("hdfs", "datanode", "journal", "static")) {
            Files.createDirectories(home.resolve("webapps").resolve(pages));
        }
    }

    static int rackOf(String address) {
        return Integer.parseInt(address.split("\\.", -1)[2]);
    }

    static ConditionFactory patiently() {
        return await().atMost(Duration.ofMinutes(2)).pollInSameThread();
    }

    /** Before the start. */
    Racks set(String key, Object value) {
        settings.put(key, value);
        return this;
    }

    /** With one NameNode, and these storage types on each host. */
    Racks start(String... volumes) throws Exception {
        set("fs.defaultFS", "hdfs://" + freeAddress());
        writeSettings();
        runOnce(0, "-format");
        startNameNode(0);
        return startDataNodes(volumes);
    }

    /** With an active NameNode, n0, a standby, n1, and an observer, n2, which clients read from. */
    Racks startHighlyAvailable(String... volumes) throws Exception {
        String journal = freeAddress();
        set("fs.defaultFS", "hdfs://site").set("dfs.nameservices", "site");
        set("dfs.ha.namenodes.site", "n0,n1,n2").set("dfs.ha.namenode.id", "n${number}");
        for (int number = 0; number < 3; number++) {
            set("dfs.namenode.rpc-address.site.n" + number, freeAddress());
            set("dfs.namenode.http-address.site.n" + number, freeAddress());
        }
        set("dfs.journalnode.rpc-address", journal).set("dfs.journalnode.http-address", "127.0.0.1:0");
        set("dfs.journalnode.edits.dir", home.resolve("journal"));
        set("dfs.namenode.shared.edits.dir", "qjournal://" + journal + "/site");
        set("dfs.ha.tail-edits.in-progress", true).set("dfs.ha.tail-edits.period", "20ms");
        set("dfs.namenode.state.context.enabled", true).set("dfs.client.failover.observer.auto-msync-period.site", 0);
        set(
                "dfs.client.failover.proxy.provider.site",
                "org.apache.hadoop.hdfs.server.namenode.ha.ObserverReadProxyProvider");
        writeSettings();
        ask("journal");
        runOnce(0, "-format");
        startNameNode(0);
        patiently().ignoreExceptions().until(() -> ask(TOOLS + "DFSHAAdmin -transitionToActive --forceactive n0")
                .isEmpty());
        for (int number = 1; number < 3; number++) {
            runOnce(number, "-bootstrapStandby");
            startNameNode(number);
        }
        startDataNodes(volumes);
        patiently().ignoreExceptions().until(() -> ask(TOOLS + "DFSHAAdmin -transitionToObserver n2")
                .isEmpty());
        return this;
    }

    /** Below the kernel's own range, from which a web server that starts first could be given the same port. */
    private String freeAddress() {
        return "127.0.0.1:" + ports.next();
    }

    static void logWarnings(Path home) throws IOException {
        Files.writeString(home.resolve("log4j.properties"), """
                log4j.rootLogger=WARN, errors
                log4j.appender.errors=org.apache.log4j.ConsoleAppender
                log4j.appender.errors.target=System.err
                log4j.appender.errors.layout=org.apache.log4j.SimpleLayout
                """);
    }

    private void writeSettings() throws IOException {
        Files.writeString(
                home.resolve("core-site.xml"),
                "<configuration xmlns:xi='http://www.w3.org/2001/XInclude'><xi:include href='" + home
                        + "/hdfs-site.xml'/></configuration>");
        Files.writeString(
                home.resolve("hdfs-site.xml"),
                settings.entrySet().stream()
                        .map(setting -> "<property><name>%s</name><value>%s</value></property>"
                                .formatted(setting.getKey(), setting.getValue()))
                        .collect(joining("\n", "<configuration>", "</configuration>")));
    }

    static String ownClassPath() throws IOException {
        return HadoopLine.HADOOP_3_5.classPath() + ":target/hadoop/hdfs.jar:target/test-classes";
    }

    private List<String> arguments(String classPath, List<String> options, String... main) {
        return Stream.of(options, List.of("-Djava.io.tmpdir=" + home, "-cp", home + ":" + classPath), List.of(main))
                .flatMap(List::stream)
                .toList();
    }

    private Jvm launchNameNode(int number, String option, String... main) throws IOException {
        Jvm jvm = host.launch(
                System.getProperty("namenode.java", OWN_JAVA),
                arguments(
                        System.getProperty("namenode.classpath", ownClassPath()),
                        List.of(option, "-Dnumber=" + number),
                        main),
                "namenode-" + number + ".log");
        jvm.discardOutput();
        return jvm;
    }

    private void runOnce(int number, String command) throws Exception {
        Jvm tool = launchNameNode(number, "-Dunhooked", NAME_NODE, command);
        assertThat(tool.awaitExit()).as(tool.log()).isZero();
    }

    private void startNameNode(int number) throws IOException {
        nameNodes.add(launchNameNode(number, host.hookOption(Host.JAR), NAME_NODE));
    }

    /** One more, in a process of its own that has the hook. */
    Jvm startHookedDataNode() throws IOException {
        Jvm dataNode = launchNameNode(
                nameNodes.size(),
                host.hookOption(Host.JAR),
                "org.apache.hadoop.hdfs.server.datanode.DataNode",
                "-Ddfs.datanode.data.dir=" + home.resolve("hooked"),
                "-Ddfs.datanode.address=127.0.0.1:0",
                "-Ddfs.datanode.http.address=127.0.0.1:0",
                "-Ddfs.datanode.ipc.address=127.0.0.1:0");
        patiently().ignoreExceptions().until(() -> hosts().size() > addresses.size());
        return dataNode;
    }

    private Racks startDataNodes(String[] volumes) throws IOException {
        for (String address : addresses) {
            ask("start " + address + " "
                    + IntStream.range(0, volumes.length)
                            .mapToObj(i -> "[" + volumes[i] + "]" + home.resolve(address + "-" + i))
                            .collect(joining(",")));
        }
        patiently().ignoreExceptions().until(() -> hosts().size() == addresses.size());
        return this;
    }

    /** Throws if {@link Workers} did. */
    String ask(String line) throws IOException {
        workers.tell(line);
        String answer = workers.line();
        if (answer.startsWith(FAILED)) {
            throw new IOException(line + " " + answer);
        }
        return answer;
    }

    private static Stream<String[]> rows(String answer) {
        return Arrays.stream(answer.split(" ")).filter(row -> !row.isEmpty()).map(row -> row.split(","));
    }

    List<DataHost> hosts() throws IOException {
        return rows(ask("hosts"))
                .map(row -> new DataHost(
                        row[0],
                        row[1],
                        row[2],
                        Long.parseLong(row[3]),
                        List.of(row).subList(4, row.length)))
                .toList();
    }

    DataHost host(String address) throws IOException {
        return hosts().stream()
                .filter(found -> found.address.equals(address))
                .findAny()
                .orElseThrow();
    }

    void write(String client, String file, int blocks, int replicas) throws IOException {
        ask(String.join(" ", "write", client, file, "" + blocks * BLOCK_BYTES, "" + replicas));
    }

    /** Checks the bytes, and returns the hosts that served them. */
    List<String> read(String client, String file) throws IOException {
        return List.of(ask("read " + client + " " + file).split(" "));
    }

    /** Each block's replicas, in the order that this client is told. */
    List<List<Replica>> locate(String client, String file) throws IOException {
        return rows(ask("locate " + client + " " + file))
                .map(block -> Arrays.stream(block)
                        .map(replica -> replica.split("/"))
                        .map(parts -> new Replica(parts[0], parts[1], parts[2]))
                        .toList())
                .toList();
    }

    void decommission(String address) throws IOException {
        Files.writeString(home.resolve("excluded"), address + "\n");
        ask(TOOLS + "DFSAdmin -refreshNodes");
    }
}
