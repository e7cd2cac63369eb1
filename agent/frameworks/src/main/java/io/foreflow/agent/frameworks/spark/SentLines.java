package io.foreflow.agent.frameworks.spark;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.foreflow.agent.frameworks.Calls;
import io.foreflow.common.model.Block;
import io.foreflow.common.model.MapOutput;
import io.foreflow.common.model.Shuffle;
import io.netty.util.NetUtil;
import java.net.InetAddress;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Reads what {@code ChunkFetchRequestHandler} logs at {@code TRACE} once it has sent a block, as if that were a call for the block. */
public final class SentLines implements Calls {
    public static final String FRAMEWORK = "spark-log";

    private static final String SEGMENT =
            "file=([^\\x00]*)/\\p{XDigit}+/([\\w.]+),offset=(\\d{1,18}),length=(\\d{1,18})";
    private static final Pattern CALL = Pattern.compile(SEGMENT);
    private static final Pattern LINE =
            Pattern.compile("Sent result ChunkFetchSuccess.*?(" + SEGMENT + ").* to client [^/]*/(\\S+):\\d+");

    /** {@code call} is for {@link #opening}, in UTF-8. */
    public record Line(String call, long sizeBytes, InetAddress client) {}

    private final Catalog catalog;
    private final OldLogs oldLogs;
    private final Function<Call.Open, Opening> openings;

    SentLines(Catalog catalog, OldLogs oldLogs, Function<Call.Open, Opening> openings) {
        this.catalog = catalog;
        this.oldLogs = oldLogs;
        this.openings = openings;
    }

    /** Empty for any other line. Safe from any thread. */
    public static Optional<Line> parse(String text) {
        Matcher line = LINE.matcher(text);
        return line.find()
                ? Optional.ofNullable(NetUtil.createInetAddressFromIpAddressString(line.group(6)))
                        .map(client -> new Line(line.group(1), Long.parseLong(line.group(5)), client))
                : Optional.empty();
    }

    @Override
    public void accepted(byte[] call) {}

    /** Empty unless an executor's log has listed the file's directory, and that log is then looked for. */
    @Override
    public Optional<Opening> opening(byte[] call, OptionalInt owner) {
        Matcher segment = CALL.matcher(new String(call, UTF_8));
        ShuffleFile file = fileOf(segment);
        if (file == null) {
            return Optional.empty();
        }
        long offset = Long.parseLong(segment.group(3));
        long end = offset + Long.parseLong(segment.group(4));
        Path directory = Path.of(segment.group(1));
        Optional<ExecutorId> writer = catalog.executorAt(directory);
        if (writer.isEmpty()) {
            oldLogs.seek(directory);
        }
        return writer.map(known -> new Segment(known, file.output(), offset, end));
    }

    @Override
    public boolean namesOutputs(byte[] call) {
        return fileOf(CALL.matcher(new String(call, UTF_8))) != null;
    }

    private static @Nullable ShuffleFile fileOf(Matcher segment) {
        return segment.matches() ? ShuffleFile.parse(segment.group(2)) : null;
    }

    /** The first partition that starts at the offset or after it. */
    private static int partitionAt(MapOutput output, long offset) {
        int low = 0;
        int high = output.partitions();
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (output.offsetOf(middle) >= offset) {
                high = middle;
            } else {
                low = middle + 1;
            }
        }
        return low;
    }

    /** Its partitions are known only once its output's index has been read. */
    private final class Segment implements Opening {
        private final ExecutorId writer;
        private final OutputId output;
        private final long offset;
        private final long end;

        Segment(ExecutorId writer, OutputId output, long offset, long end) {
            this.writer = writer;
            this.output = output;
            this.offset = offset;
            this.end = end;
        }

        @Override
        public Shuffle shuffle() {
            return callFor(0, 1).shuffle();
        }

        @Override
        public String writer() {
            return writer.executor();
        }

        @Override
        public int blocks() {
            return 1;
        }

        @Override
        public void resolve(Consumer<List<Block>> then) {
            find(call -> call.resolve(then), then);
        }

        @Override
        public void recall(Consumer<List<Block>> then) {
            find(call -> call.recall(then), then);
        }

        private void find(Consumer<Opening> found, Consumer<List<Block>> otherwise) {
            callFor(0, 1).recall(any -> {
                int first = any.isEmpty() ? 0 : partitionAt(any.get(0).output(), offset + 1) - 1;
                int last = any.isEmpty() ? 0 : partitionAt(any.get(0).output(), end);
                if (0 <= first && first < last) {
                    found.accept(callFor(first, last));
                } else {
                    otherwise.accept(List.of());
                }
            });
        }

        private Opening callFor(int firstPartition, int endPartition) {
            return openings.apply(new Call.Open(writer, List.of(new Call.Chunk(output, firstPartition, endPartition))));
        }
    }
}
