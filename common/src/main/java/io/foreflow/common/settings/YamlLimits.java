package io.foreflow.common.settings;

import io.foreflow.common.BadInputException;
import java.io.IOException;
import java.io.Reader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import org.snakeyaml.engine.v2.api.YamlUnicodeReader;
import org.snakeyaml.engine.v2.common.Anchor;
import org.snakeyaml.engine.v2.events.AliasEvent;
import org.snakeyaml.engine.v2.events.CollectionEndEvent;
import org.snakeyaml.engine.v2.events.CollectionStartEvent;
import org.snakeyaml.engine.v2.events.Event;
import org.snakeyaml.engine.v2.events.ScalarEvent;
import org.snakeyaml.engine.v2.exceptions.Mark;
import org.snakeyaml.engine.v2.parser.Parser;

/** The limits of a settings file. This parser enforces those on nesting and on what aliases expand to. */
final class YamlLimits implements Parser {
    static final int CHARACTERS_MAX = 32_000_000;
    static final int ALIASES_MAX = 10_000;
    static final int DEPTH_MAX = 16;
    /** As many as the longest file could spell out. */
    static final int VALUES_MAX = CHARACTERS_MAX / 2;

    private record Open(Optional<Anchor> anchor, long valuesBefore) {}

    private final Parser parser;
    private final Path file;
    private final Deque<Open> open = new ArrayDeque<>();
    private final Map<Anchor, Long> valuesByAnchor = new HashMap<>();
    private long values;

    YamlLimits(Parser parser, Path file) {
        this.parser = parser;
        this.file = file;
    }

    /** Reads no further than the limit, so that a huge file is refused before any of it is parsed. */
    static String text(Path file) throws IOException {
        try (Reader in = new YamlUnicodeReader(Files.newInputStream(file))) {
            StringBuilder text = new StringBuilder();
            char[] buffer = new char[8192];
            for (int read = in.read(buffer); read >= 0; read = in.read(buffer)) {
                requireShort(file, text.append(buffer, 0, read));
            }
            return text.toString();
        }
    }

    static void requireShort(Path file, CharSequence text) {
        if (text.length() > CHARACTERS_MAX) {
            throw new BadInputException(file + ": longer than " + CHARACTERS_MAX + " characters");
        }
    }

    @Override
    public Event next() {
        Event event = parser.next();
        if (event instanceof CollectionStartEvent start) {
            open.push(new Open(start.getAnchor(), values++));
        } else if (event instanceof CollectionEndEvent) {
            Open ended = open.pop();
            ended.anchor().ifPresent(anchor -> valuesByAnchor.put(anchor, values - ended.valuesBefore()));
        } else if (event instanceof AliasEvent alias) {
            values += valuesByAnchor.getOrDefault(alias.getAlias(), 1L);
        } else if (event instanceof ScalarEvent) {
            values++;
        }
        if (open.size() > DEPTH_MAX) {
            throw refusal(event, "nested more than " + DEPTH_MAX + " deep");
        }
        if (values > VALUES_MAX) {
            throw refusal(event, "its aliases expand to more than " + VALUES_MAX + " values");
        }
        return event;
    }

    private BadInputException refusal(Event event, String cause) {
        return new BadInputException(file + ":" + lineOf(event.getStartMark()) + ": " + cause);
    }

    static int lineOf(Optional<Mark> mark) {
        return mark.map(place -> place.getLine() + 1).orElse(1);
    }

    @Override
    public boolean hasNext() {
        return parser.hasNext();
    }

    @Override
    public boolean checkEvent(Event.ID choice) {
        return parser.checkEvent(choice);
    }

    @Override
    public Event peekEvent() {
        return parser.peekEvent();
    }
}
