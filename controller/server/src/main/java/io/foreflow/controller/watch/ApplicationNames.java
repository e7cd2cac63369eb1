package io.foreflow.controller.watch;

import com.fasterxml.jackson.databind.JsonNode;
import io.foreflow.common.Json;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.net.URLConnection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The names that people gave their applications. Agents see only ids, so these come from the cluster manager. */
final class ApplicationNames {
    private static final Logger LOG = LoggerFactory.getLogger(ApplicationNames.class);
    private static final int NAMES_MAX = 20_000;
    private static final int NAME_MAX_CHARS = 300;
    private static final int TIMEOUT_MILLIS = 5000;

    private final List<String> urls;
    private final Set<String> failing = new HashSet<>();
    private final Map<String, String> names = new LinkedHashMap<>();

    ApplicationNames(List<String> urls) {
        this.urls = urls;
    }

    /** Empty if it is not known. MapReduce calls YARN's {@code application_N} {@code job_N}. */
    synchronized String of(String id) {
        return names.getOrDefault(id.startsWith("job_") ? "application_" + id.substring(4) : id, "");
    }

    /** Blocks. Names outlast their listing, because a manager soon forgets what has ended. */
    void refresh() {
        for (String url : urls) {
            try {
                URLConnection connection = URI.create(url).toURL().openConnection();
                connection.setConnectTimeout(TIMEOUT_MILLIS);
                connection.setReadTimeout(TIMEOUT_MILLIS);
                connection.setRequestProperty("Accept", "application/json");
                try (InputStream in = connection.getInputStream()) {
                    Json.MAPPER.readTree(in).findParents("id").forEach(this::learn);
                }
                failing.remove(url);
            } catch (IOException e) {
                if (failing.add(url)) {
                    LOG.warn("Cannot read applications' names from {}: {}", url, e.toString());
                }
            }
        }
    }

    private synchronized void learn(JsonNode application) {
        String name = application.path("name").asText();
        if (!name.isEmpty()) {
            names.put(application.path("id").asText(), name.substring(0, Math.min(name.length(), NAME_MAX_CHARS)));
            if (names.size() > NAMES_MAX) {
                names.remove(names.keySet().iterator().next());
            }
        }
    }
}
