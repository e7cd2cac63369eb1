package io.foreflow.agent.frameworks.spark;

import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Names one map attempt's files among an executor's. */
record OutputId(int shuffle, long map) {
    private static final Pattern INDEX = Pattern.compile("shuffle_(\\d{1,9})_(\\d{1,18})_0\\.index");

    /** Null for data, checksums and temporary files. */
    static @Nullable OutputId ofIndex(Path file) {
        Matcher matcher = INDEX.matcher(file.getFileName().toString());
        return matcher.matches()
                ? new OutputId(Integer.parseInt(matcher.group(1)), Long.parseLong(matcher.group(2)))
                : null;
    }

    String indexName() {
        return "shuffle_" + shuffle + "_" + map + "_0.index";
    }

    String dataName() {
        return "shuffle_" + shuffle + "_" + map + "_0.data";
    }
}
