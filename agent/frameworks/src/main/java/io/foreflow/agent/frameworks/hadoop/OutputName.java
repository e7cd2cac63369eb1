package io.foreflow.agent.frameworks.hadoop;

import io.foreflow.common.model.Shuffle;
import java.util.List;
import java.util.regex.Matcher;
import org.jspecify.annotations.Nullable;

/**
 * What a request and the disk call one output.
 *
 * @param job the digits that the job's and its application's names share: {@code 1700000000000_0001}
 * @param attempt tells it from the other outputs of its shuffle
 */
record OutputName(String text, String job, long attempt, Traits traits) {
    static @Nullable OutputName parse(String text, List<Traits> frameworks) {
        for (Traits traits : frameworks) {
            Matcher parts = traits.outputName().matcher(text);
            if (parts.matches()) {
                long run =
                        Integer.toUnsignedLong(text.substring(parts.end("task")).hashCode());
                return new OutputName(
                        text, parts.group("job"), Long.parseLong(parts.group("task")) << Integer.SIZE | run, traits);
            }
        }
        return null;
    }

    String application() {
        return "application_" + job;
    }

    Shuffle shuffle(int partitions) {
        Matcher parts = traits.outputName().matcher(text);
        if (!parts.matches()) {
            throw new IllegalStateException(text + " was not parsed");
        }
        return traits.shuffleOf().apply(parts, partitions);
    }
}
