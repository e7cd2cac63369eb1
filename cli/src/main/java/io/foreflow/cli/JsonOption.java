package io.foreflow.cli;

import com.fasterxml.jackson.core.JsonProcessingException;
import io.foreflow.common.Json;
import picocli.CommandLine.Option;

/** A report's {@code --json}, as a picocli mixin. */
final class JsonOption {
    @Option(names = "--json", description = "Print the whole report as one line of JSON, for scripts.")
    private boolean isWanted;

    /** Returns false, and prints nothing, if the user wants the report in words. */
    boolean printIfWanted(Object report) throws JsonProcessingException {
        if (isWanted) {
            System.out.println(Json.MAPPER.writeValueAsString(report));
        }
        return isWanted;
    }
}
