package io.foreflow.common.status;

import com.fasterxml.jackson.core.JsonProcessingException;
import io.foreflow.common.Json;
import java.io.UncheckedIOException;
import java.util.List;

/**
 * An HTTP answer.
 *
 * @param more the rest of a body that is too long to hold. Each piece is asked for once the one before has been sent
 */
public record Reply(int code, String contentType, String body, Iterable<String> more) {
    public static final int OK = 200;
    public static final int NOT_FOUND = 404;

    public Reply(int code, String contentType, String body) {
        this(code, contentType, body, List.of());
    }

    public static Reply json(Object value) {
        try {
            return new Reply(OK, "application/json", Json.MAPPER.writeValueAsString(value));
        } catch (JsonProcessingException e) {
            throw new UncheckedIOException(e);
        }
    }

    public static Reply text(int code, String message) {
        return new Reply(code, "text/plain", message + "\n");
    }
}
