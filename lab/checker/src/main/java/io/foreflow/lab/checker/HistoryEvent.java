package io.foreflow.lab.checker;

import com.fasterxml.jackson.databind.JsonNode;
import io.foreflow.common.BadInputException;
import java.nio.file.Path;
import java.util.function.LongConsumer;

/** One line of a history. A field that it lacks is bad input, so that a changed format cannot pass unchecked. */
record HistoryEvent(Path file, int line, JsonNode fields) {
    String name() {
        return text("event");
    }

    String node() {
        return text("node");
    }

    long atUs() {
        return number("at_us");
    }

    long term() {
        return number("term");
    }

    long number(String key) {
        return field(key).asLong();
    }

    String text(String key) {
        return field(key).asText();
    }

    boolean flag(String key) {
        return field(key).asBoolean();
    }

    JsonNode field(String key) {
        JsonNode value = fields.get(key);
        if (value == null) {
            throw new BadInputException(this + ": the event has no '" + key + "'");
        }
        return value;
    }

    /** A nested object, blamed on the same line. */
    HistoryEvent part(JsonNode nested) {
        return new HistoryEvent(file, line, nested);
    }

    void forEachSequence(LongConsumer action) {
        for (JsonNode range : field("sequences")) {
            for (long sequence = range.path(0).asLong();
                    sequence < range.path(1).asLong();
                    sequence++) {
                action.accept(sequence);
            }
        }
    }

    @Override
    public String toString() {
        return file.getFileName() + ":" + line;
    }
}
