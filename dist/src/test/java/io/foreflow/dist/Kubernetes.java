package io.foreflow.dist;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import io.foreflow.common.Json;
import io.foreflow.common.kubernetes.ApiServer;
import io.foreflow.lab.fixtures.Ports;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyPairGenerator;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;

/** A real control plane on loopback. It has no node, so no pod runs. */
final class Kubernetes implements AutoCloseable {
    static final List<String> PROGRAMS =
            List.of("etcd", "kube-apiserver", "kube-controller-manager", "kubectl", "helm", "curl");

    final Ports ports = new Ports();

    private final int port = ports.next();
    private final Path home;
    private final List<Process> started = new ArrayList<>();

    Kubernetes(Path home) {
        this.home = home;
    }

    static boolean isInstalled() {
        return PROGRAMS.stream()
                .allMatch(program -> Stream.of(System.getenv("PATH").split(":"))
                        .anyMatch(directory -> Files.isExecutable(Path.of(directory, program))));
    }

    String url() {
        return "https://127.0.0.1:" + port;
    }

    void start() throws Exception {
        String token = UUID.randomUUID().toString();
        Files.writeString(home.resolve("tokens"), token + ",admin,admin,system:masters\n");
        byte[] key = KeyPairGenerator.getInstance("RSA")
                .generateKeyPair()
                .getPrivate()
                .getEncoded();
        Files.writeString(
                home.resolve("accounts.key"),
                "-----BEGIN PRIVATE KEY-----\n%s\n-----END PRIVATE KEY-----\n"
                        .formatted(Base64.getMimeEncoder().encodeToString(key)));
        Files.writeString(home.resolve("kubeconfig"), """
                current-context: test
                contexts: [{name: test, context: {cluster: test, user: test, namespace: foreflow}}]
                clusters: [{name: test, cluster: {server: "%s", certificate-authority: apiserver.crt}}]
                users: [{name: test, user: {token: %s}}]
                """.formatted(url(), token));
        String store = "http://127.0.0.1:" + ports.next();
        start(
                "etcd",
                "etcd --unsafe-no-fsync --listen-client-urls %s --advertise-client-urls %1$s --listen-peer-urls http://127.0.0.1:%d"
                        .formatted(store, ports.next()));
        start(
                "api",
                "kube-apiserver --etcd-servers " + store + " --secure-port " + port
                        + " --bind-address 127.0.0.1 --advertise-address 127.0.0.1 --endpoint-reconciler-type none"
                        + " --cert-dir . --token-auth-file tokens --authorization-mode RBAC --service-account-issuer test"
                        + " --service-account-key-file accounts.key --service-account-signing-key-file accounts.key"
                        + " --disable-admission-plugins ServiceAccount");
        await().atMost(Duration.ofMinutes(2)).untilAsserted(() -> run("kubectl get --raw /readyz"));
        start(
                "manager",
                "kube-controller-manager --kubeconfig kubeconfig --controllers endpointslice --secure-port 0 --leader-elect=false");
    }

    /** Keeps a program running until this is closed. */
    void start(String name, String command) throws IOException {
        started.add(builder(command)
                .redirectOutput(home.resolve(name + ".log").toFile())
                .start());
    }

    String run(String command) throws Exception {
        return run(command, "");
    }

    /** Returns all that it printed, warnings too. */
    String run(String command, String input) throws Exception {
        Process process = builder(command).start();
        try (OutputStream in = process.getOutputStream()) {
            in.write(input.getBytes(UTF_8));
        }
        String output = new String(process.getInputStream().readAllBytes(), UTF_8);
        assertThat(process.waitFor()).as("%s: %s", command, output).isZero();
        return output;
    }

    JsonNode get(String object) throws Exception {
        return Json.MAPPER.readTree(run("kubectl get --output json " + object));
    }

    /** As a pod of that service account would find it. */
    ApiServer as(String account) throws Exception {
        Path directory = Files.createTempDirectory(home, account);
        Files.copy(home.resolve("apiserver.crt"), directory.resolve("ca.crt"));
        Files.writeString(directory.resolve("token"), run("kubectl create token " + account));
        return new ApiServer(url(), directory);
    }

    /** It inherits nothing that could lead it to another cluster. */
    private ProcessBuilder builder(String command) {
        ProcessBuilder builder =
                new ProcessBuilder(command.split(" ")).directory(home.toFile()).redirectErrorStream(true);
        builder.environment().keySet().retainAll(List.of("PATH"));
        builder.environment().put("JAVA_HOME", System.getProperty("java.home"));
        builder.environment().put("HOME", home.toString());
        builder.environment().put("KUBECONFIG", home.resolve("kubeconfig").toString());
        return builder;
    }

    @Override
    public void close() throws IOException {
        started.stream()
                .filter(Process::isAlive)
                .forEach(process -> process.destroyForcibly().onExit().join());
        ports.close();
    }
}
