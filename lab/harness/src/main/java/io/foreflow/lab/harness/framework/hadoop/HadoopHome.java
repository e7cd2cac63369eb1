package io.foreflow.lab.harness.framework.hadoop;

import io.foreflow.lab.harness.cluster.HostLayout;
import io.foreflow.lab.harness.framework.HomeFiles;
import io.foreflow.lab.harness.launch.Jvm;
import io.foreflow.lab.harness.launch.Sandbox;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;

/** A Hadoop installation made from Maven's jars, with a configuration directory for each host and one for the rest. */
final class HadoopHome {
    static final String OUTSIDE = "outside";

    /** Each of these overrides the defaults that are loaded just before it, so each gets every setting. */
    private static final List<String> SITE_FILES =
            List.of("core-site.xml", "yarn-site.xml", "mapred-site.xml", "capacity-scheduler.xml");

    private static final String LOG_SETTINGS = """
            log4j.rootLogger=INFO,console
            log4j.appender.console=org.apache.log4j.ConsoleAppender
            log4j.appender.console.layout=org.apache.log4j.PatternLayout
            log4j.appender.console.layout.ConversionPattern=%d %p %c{1}: %m%n
            """;

    private final Sandbox sandbox;
    private final HostLayout layout;
    private final Path home;
    private final String jars;
    private final String javaOptions;

    HadoopHome(
            Sandbox sandbox,
            HostLayout layout,
            IntFunction<Map<String, Object>> additions,
            Map<String, String> overrides)
            throws IOException {
        this.sandbox = sandbox;
        this.layout = layout;
        home = sandbox.directory("hadoop");
        jars = home.resolve("jars") + "/*";
        javaOptions = "-Djava.net.preferIPv4Stack=true -Djdk.net.hosts.file=" + home.resolve("hosts")
                + " --add-opens=java.base/java.lang=ALL-UNNAMED"
                + " -XX:+UseSerialGC -XX:TieredStopAtLevel=1 -XX:ActiveProcessorCount=2 -XX:-UsePerfData -Xms64m";
        HomeFiles.linkJars("lab/workloads/hadoop", sandbox.directory("hadoop/jars"));
        HomeFiles.writeHosts(home.resolve("hosts"), layout, HomeFiles.LOOPBACK, layout::address);
        HomeFiles.writeViews(home, layout);
        HadoopSettings settings = new HadoopSettings(sandbox, layout, jars);
        writeConfiguration(OUTSIDE, settings.forAll(), overrides);
        for (int host = 0; host < layout.hosts(); host++) {
            Map<String, Object> own = settings.forHost(host, javaOptions);
            own.putAll(additions.apply(host));
            writeConfiguration(layout.name(host), own, overrides);
        }
    }

    /** A process outside the emulated hosts. */
    Jvm outside(String mainClass) {
        return jvm(OUTSIDE, mainClass);
    }

    Jvm on(int host, String mainClass) {
        return jvm(layout.name(host), mainClass)
                .options(layout.serverOptions(host).toJvm());
    }

    /** Writes a stand-in for {@code hadoop jar}, and returns its path. */
    Path writeSubmitScript() throws IOException {
        return HomeFiles.writeScript(
                home.resolve("hadoop-jar"),
                environment(OUTSIDE),
                "-cp '" + classPath(OUTSIDE) + "' org.apache.hadoop.util.RunJar");
    }

    private Jvm jvm(String place, String mainClass) {
        Jvm jvm = Jvm.of(classPath(place), mainClass);
        environment(place).forEach(jvm::environment);
        return jvm;
    }

    private Map<String, String> environment(String place) {
        return Map.of(
                "JAVA_HOME", System.getProperty("java.home"),
                "HADOOP_CONF_DIR", configuration(sandbox, place).toString(),
                "JAVA_TOOL_OPTIONS", javaOptions);
    }

    private String classPath(String place) {
        return configuration(sandbox, place) + File.pathSeparator + jars;
    }

    static Path configuration(Sandbox sandbox, String place) {
        return sandbox.directory("hadoop/conf/" + place);
    }

    private void writeConfiguration(String place, Map<String, Object> settings, Map<String, String> overrides)
            throws IOException {
        settings.putAll(overrides);
        StringBuilder xml = new StringBuilder("<configuration>\n");
        settings.forEach((name, value) -> xml.append(
                "  <property><name>%s</name><value>%s</value></property>\n".formatted(escape(name), escape(value))));
        xml.append("</configuration>\n");
        for (String file : SITE_FILES) {
            Files.writeString(configuration(sandbox, place).resolve(file), xml);
        }
        Files.writeString(configuration(sandbox, place).resolve("log4j.properties"), LOG_SETTINGS);
    }

    private static String escape(Object text) {
        return text.toString().replace("&", "&amp;").replace("<", "&lt;").replace(">", "&gt;");
    }
}
