package io.foreflow.common.status;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.foreflow.common.Json;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Objects;

/** Builds a page that needs no other file: the shared styles and widgets, one script, and its data. */
public final class Page {
    private Page() {}

    /** The script is a resource beside {@code owner}, and finds the data in the constant {@code DATA}. */
    public static String render(Class<?> owner, String script, Object data) {
        try {
            // With no '<' left in it, no job name can end the script element.
            String json = Json.MAPPER.writeValueAsString(data).replace("<", "\\u003c");
            return read(Page.class, "page.html")
                    .formatted(read(Page.class, "page.css"), json, read(Page.class, "widgets.js"), read(owner, script));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static String read(Class<?> owner, String name) throws IOException {
        try (InputStream in = Objects.requireNonNull(owner.getResourceAsStream(name), name)) {
            return new String(in.readAllBytes(), UTF_8);
        }
    }
}
