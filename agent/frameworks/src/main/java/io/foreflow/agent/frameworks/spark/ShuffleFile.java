package io.foreflow.agent.frameworks.spark;

import io.foreflow.agent.frameworks.files.Part;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The name of a map's index or data. */
record ShuffleFile(OutputId output, Part.Kind kind) {
    private static final Pattern NAME =
            Pattern.compile("shuffle_(0|[1-9]\\d{0,8})_(0|[1-9]\\d{0,17})_0\\.(index|data)");

    /** Null for checksums and temporary files, which are many and are turned down quickly. */
    static @Nullable ShuffleFile parse(String name) {
        Matcher parts = name.endsWith(".index") || name.endsWith(".data") ? NAME.matcher(name) : null;
        if (parts == null || !parts.matches()) {
            return null;
        }
        return new ShuffleFile(
                new OutputId(Integer.parseInt(parts.group(1)), Long.parseLong(parts.group(2))),
                parts.group(3).equals("index") ? Part.Kind.INDEX : Part.Kind.DATA);
    }

    String name() {
        return "shuffle_" + output.shuffle() + "_" + output.map() + (kind == Part.Kind.INDEX ? "_0.index" : "_0.data");
    }
}
