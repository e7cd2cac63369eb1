package io.foreflow.cli;

import com.fasterxml.jackson.databind.JsonNode;
import com.sun.security.auth.module.Krb5LoginModule;
import io.foreflow.common.Json;
import io.foreflow.lab.harness.launch.Child;
import io.foreflow.lab.harness.launch.Jvm;
import io.foreflow.lab.harness.launch.Sandbox;
import java.io.File;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.PrivilegedExceptionAction;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.stream.Collectors;
import javax.security.auth.Subject;
import org.apache.hadoop.minikdc.MiniKdc;

/** A real ResourceManager in secure mode, and a KDC whose tickets soon expire. With no NodeManager, jobs never end. */
final class SecuredYarn implements AutoCloseable {
    static final Duration TICKET_LIFE = Duration.ofSeconds(10);
    static final String USER = "ana";

    private final Sandbox sandbox;
    private final Path conf;
    private final Properties kdcSettings = MiniKdc.createConf();
    private final int webPort;
    private final MiniKdc kdc;

    SecuredYarn(Sandbox sandbox) throws Exception {
        this.sandbox = sandbox;
        conf = sandbox.directory("yarn");
        webPort = sandbox.port();
        kdcSettings.setProperty(MiniKdc.KDC_PORT, Integer.toString(sandbox.port()));
        kdcSettings.setProperty(MiniKdc.MIN_TICKET_LIFETIME, "1");
        kdcSettings.setProperty(MiniKdc.MAX_TICKET_LIFETIME, Long.toString(TICKET_LIFE.toSeconds()));
        kdc = new MiniKdc(kdcSettings, sandbox.directory("kdc").toFile());
        kdc.start();
        writeSettings(addPrincipals("rm/localhost", "HTTP/localhost"));
        addPrincipals(USER);
        Jvm jvm = Jvm.of(
                        conf + File.pathSeparator + Jvm.classPathOf("lab/workloads/hadoop"),
                        "org.apache.hadoop.yarn.server.resourcemanager.ResourceManager")
                .options("--add-opens=java.base/java.lang=ALL-UNNAMED", "-Djava.security.krb5.conf=" + krb5Conf());
        Child manager = sandbox.start("resourcemanager", jvm);
        manager.await("start", () -> manager.readLog().contains("Transitioned to active state"));
    }

    String url() {
        return "http://localhost:" + webPort + "/ws/v1/cluster/apps";
    }

    Path krb5Conf() {
        return kdc.getKrb5conf().toPath();
    }

    /** Returns their keytab. */
    Path addPrincipals(String... names) throws Exception {
        kdc.createPrincipal(keytabOf(names[0]).toFile(), names);
        return keytabOf(names[0]);
    }

    void submit(String name, String... tags) throws Exception {
        String id = post("/new-application", Map.of()).path("application-id").asText();
        post(
                "",
                Map.of(
                        "application-id", id,
                        "application-name", name,
                        "application-tags", Map.of("tag", List.of(tags)),
                        "am-container-spec", Map.of("commands", Map.of("command", "true")),
                        "resource", Map.of("memory", 1024, "vCores", 1)));
    }

    @Override
    public void close() {
        kdc.stop();
    }

    private JsonNode post(String path, Object body) throws Exception {
        Subject user = new Subject();
        Krb5LoginModule login = new Krb5LoginModule();
        login.initialize(
                user,
                null,
                new HashMap<>(),
                Map.of(
                        "principal",
                        USER,
                        "keyTab",
                        keytabOf(USER).toString(),
                        "useKeyTab",
                        "true",
                        "refreshKrb5Config",
                        "true"));
        login.login();
        login.commit();
        return Subject.doAs(user, (PrivilegedExceptionAction<JsonNode>) () -> {
            HttpURLConnection http =
                    (HttpURLConnection) URI.create(url() + path).toURL().openConnection();
            http.setDoOutput(true);
            http.setRequestProperty("Content-Type", "application/json");
            http.setRequestProperty("Accept", "application/json");
            Json.MAPPER.writeValue(http.getOutputStream(), body);
            return Json.MAPPER.readTree(http.getInputStream());
        });
    }

    private Path keytabOf(String principal) {
        return conf.resolve(principal.replace('/', '-') + ".keytab");
    }

    private void writeSettings(Path keytab) throws IOException {
        Map<String, Object> settings = new HashMap<>();
        settings.put("hadoop.tmp.dir", conf.resolve("tmp"));
        settings.put("hadoop.security.authentication", "kerberos");
        settings.put("hadoop.http.filter.initializers", "org.apache.hadoop.security.AuthenticationFilterInitializer");
        settings.put("hadoop.http.authentication.type", "kerberos");
        settings.put("hadoop.http.authentication.kerberos.principal", "HTTP/localhost@" + kdc.getRealm());
        settings.put("hadoop.http.authentication.kerberos.keytab", keytab);
        settings.put("yarn.resourcemanager.principal", "rm/localhost@" + kdc.getRealm());
        settings.put("yarn.resourcemanager.keytab", keytab);
        settings.put("yarn.acl.enable", true);
        settings.put("yarn.admin.acl", "rm");
        for (String service : List.of("", "scheduler.", "resource-tracker.", "admin.")) {
            settings.put("yarn.resourcemanager." + service + "address", "localhost:" + sandbox.port());
        }
        settings.put("yarn.resourcemanager.webapp.address", "localhost:" + webPort);
        settings.put(
                "yarn.node-attribute.fs-store.root-dir",
                conf.resolve("attributes").toUri());
        settings.put("yarn.scheduler.capacity.root.queues", "default");
        settings.put("yarn.scheduler.capacity.root.default.capacity", 100);
        String xml = settings.entrySet().stream()
                .map(setting -> "<property name='%s' value='%s'/>".formatted(setting.getKey(), setting.getValue()))
                .collect(Collectors.joining("\n", "<configuration>", "</configuration>"));
        for (String file : List.of("core-site.xml", "yarn-site.xml", "capacity-scheduler.xml")) {
            Files.writeString(conf.resolve(file), xml);
        }
        Files.writeString(conf.resolve("log4j.properties"), """
                log4j.rootLogger=INFO,console
                log4j.appender.console=org.apache.log4j.ConsoleAppender
                log4j.appender.console.layout=org.apache.log4j.SimpleLayout
                """);
    }
}
