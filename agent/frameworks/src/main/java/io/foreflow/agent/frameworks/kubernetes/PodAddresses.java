package io.foreflow.agent.frameworks.kubernetes;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.MappingIterator;
import io.foreflow.common.Chores;
import io.foreflow.common.Json;
import io.foreflow.common.kubernetes.ApiServer;
import io.netty.util.NetUtil;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.URI;
import java.net.URLConnection;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/**
 * Which node each executor's address is on. That comes from the endpoints of the chart's Service of executors, which hold no
 * secret, as pods' descriptions do, and are right under every network plugin, as nodes' ranges are not. Safe from any thread.
 */
public final class PodAddresses implements AutoCloseable {
    private static final int WATCH_SECONDS = 600;
    private static final int PATIENCE_SECONDS = 5;

    /**
     * Version 0 begins with every slice in the API server's cache. With no version, a watch is refused while that cache is
     * behind any change in the cluster, which with an older etcd lasts until a slice changes.
     */
    private static final String WATCH = "/apis/discovery.k8s.io/v1/endpointslices?watch=true"
            + "&resourceVersion=0&labelSelector=foreflow.io/executors&timeoutSeconds=" + WATCH_SECONDS;

    private final ScheduledExecutorService watcher = Chores.thread("pod-addresses");

    /** Nodes, by slice and address. */
    private volatile Map<String, Map<String, String>> slices = Map.of();

    /** The last watch's, each of which serves until this one has told of it. */
    private volatile Map<String, Map<String, String>> earlier = new ConcurrentHashMap<>();

    private volatile Optional<String> problem = Optional.empty();

    public void follow(ApiServer api) {
        watcher.scheduleWithFixedDelay(
                () -> {
                    try {
                        watch(api);
                    } catch (IOException | RuntimeException e) {
                        problem = Optional.of(e.toString());
                    }
                },
                0,
                PATIENCE_SECONDS,
                TimeUnit.SECONDS);
    }

    public Optional<String> nodeOf(InetAddress pod) {
        String address = NetUtil.toAddressString(pod);
        return Stream.concat(slices.values().stream(), earlier.values().stream())
                .flatMap(nodes -> Stream.ofNullable(nodes.get(address)))
                .findFirst();
    }

    /** Why the last watch failed, until another has begun. */
    public Optional<String> problem() {
        return problem;
    }

    private void watch(ApiServer api) throws IOException {
        URLConnection connection = URI.create(api.url() + WATCH).toURL().openConnection();
        api.authorize(connection);
        connection.setConnectTimeout(1000 * PATIENCE_SECONDS);
        connection.setReadTimeout(1000 * (WATCH_SECONDS + PATIENCE_SECONDS));
        try (var stream = connection.getInputStream()) {
            read(stream);
        }
    }

    /** Takes one watch's events, until they end. */
    void read(InputStream stream) throws IOException {
        problem = Optional.empty();
        if (!slices.isEmpty()) {
            earlier = slices;
        }
        slices = new ConcurrentHashMap<>();
        MappingIterator<JsonNode> events = Json.MAPPER.readerFor(JsonNode.class).readValues(stream);
        events.forEachRemaining(this::apply);
    }

    private void apply(JsonNode event) {
        if (event.path("type").asText().equals("ERROR")) {
            throw new IllegalStateException(event.at("/object/message").asText());
        }
        Map<String, String> nodes = new HashMap<>();
        event.at("/object/endpoints")
                .forEach(pod -> nodes.put(
                        pod.at("/addresses/0").asText(), pod.path("nodeName").asText()));
        boolean deleted = event.path("type").asText().equals("DELETED");
        String slice = event.at("/object/metadata/uid").asText();
        slices.compute(slice, (same, old) -> deleted ? null : nodes);
        earlier.remove(slice);
    }

    @Override
    public void close() {
        watcher.shutdownNow();
    }
}
