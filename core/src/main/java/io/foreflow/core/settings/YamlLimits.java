package io.foreflow.core.settings;

import io.foreflow.core.BadInputException;
import java.nio.file.Path;
import org.snakeyaml.engine.v2.events.CollectionEndEvent;
import org.snakeyaml.engine.v2.events.CollectionStartEvent;
import org.snakeyaml.engine.v2.events.Event;
import org.snakeyaml.engine.v2.parser.Parser;

/** The limits of a settings file. The YAML library enforces two; this parser adds the one on nesting. */
final class YamlLimits implements Parser {
    static final int CHARACTERS_MAX = 32_000_000;
    static final int ALIASES_MAX = 10_000;
    static final int DEPTH_MAX = 16;

    private final Parser parser;
    private final Path file;
    private int depth;

    YamlLimits(Parser parser, Path file) {
        this.parser = parser;
        this.file = file;
    }

    @Override
    public Event next() {
        Event event = parser.next();
        if (event instanceof CollectionEndEvent) {
            depth--;
        } else if (event instanceof CollectionStartEvent && ++depth > DEPTH_MAX) {
            int line = event.getStartMark().map(mark -> mark.getLine() + 1).orElse(1);
            throw new BadInputException(file + ":" + line + ": nested more than " + DEPTH_MAX + " deep");
        }
        return event;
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
