package io.foreflow.agent.frameworks.spark;

import io.foreflow.common.model.Names;
import io.netty.buffer.ByteBuf;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Decodes calls to a shuffle server. Each method consumes its bytes, and returns null for anything unknown or malformed. */
final class Messages {
    private static final int OPEN_BLOCKS = 0;
    private static final int REGISTER_EXECUTOR = 2;
    private static final int FETCH_SHUFFLE_BLOCKS = 9;
    private static final int FINALIZE_SHUFFLE_MERGE = 13;

    private static final Pattern BLOCK_NAME =
            Pattern.compile("shuffle_(\\d{1,9})_(\\d{1,18})_(\\d{1,9})(?:_(\\d{1,9}))?");

    private Messages() {}

    static @Nullable Call call(ByteBuf body) {
        try {
            return switch (body.readByte()) {
                case FETCH_SHUFFLE_BLOCKS -> fetchShuffleBlocks(body);
                case OPEN_BLOCKS -> openBlocks(body);
                case REGISTER_EXECUTOR -> registerExecutor(body);
                case FINALIZE_SHUFFLE_MERGE -> finalizeMerge(body);
                default -> null;
            };
        } catch (IndexOutOfBoundsException e) {
            return null;
        }
    }

    private static @Nullable Call fetchShuffleBlocks(ByteBuf body) {
        ExecutorId writer = executor(body);
        int shuffle = body.readInt();
        int maps = count(body, Long.BYTES);
        ByteBuf mapIds = body.readSlice(maps * Long.BYTES);
        if (body.readInt() != maps) {
            return null;
        }
        boolean batched = body.getBoolean(body.writerIndex() - 1);
        List<Call.Chunk> chunks = new ArrayList<>(maps);
        for (int map = 0; map < maps; map++) {
            OutputId output = new OutputId(shuffle, mapIds.readLong());
            int partitions = count(body, Integer.BYTES);
            if (!batched) {
                for (int i = 0; i < partitions; i++) {
                    int partition = body.readInt();
                    chunks.add(new Call.Chunk(output, partition, partition + 1));
                }
            } else if (partitions == 2) {
                chunks.add(new Call.Chunk(output, body.readInt(), body.readInt()));
            } else {
                return null;
            }
        }
        return body.readableBytes() == 1 ? open(writer, chunks) : null;
    }

    private static @Nullable Call openBlocks(ByteBuf body) {
        ExecutorId writer = executor(body);
        List<Call.Chunk> chunks = new ArrayList<>();
        for (String text : strings(body)) {
            Matcher name = BLOCK_NAME.matcher(text);
            if (!name.matches()) {
                // A broadcast or a cached partition.
                return null;
            }
            OutputId output = new OutputId(Integer.parseInt(name.group(1)), Long.parseLong(name.group(2)));
            int first = Integer.parseInt(name.group(3));
            int end = name.group(4) == null ? first + 1 : Integer.parseInt(name.group(4));
            chunks.add(new Call.Chunk(output, first, end));
        }
        return open(writer, chunks);
    }

    private static @Nullable Call open(ExecutorId writer, List<Call.Chunk> chunks) {
        for (Call.Chunk chunk : chunks) {
            if (chunk.firstPartition() < 0 || chunk.endPartition() <= chunk.firstPartition()) {
                return null;
            }
        }
        return chunks.isEmpty() ? null : new Call.Open(writer, chunks);
    }

    private static @Nullable Call registerExecutor(ByteBuf body) {
        ExecutorId executor = executor(body);
        List<String> directories = strings(body);
        int subdirectories = body.readInt();
        return directories.isEmpty() || subdirectories <= 0
                ? null
                : new Call.Register(executor, directories, subdirectories);
    }

    private static Call finalizeMerge(ByteBuf body) {
        String application = Names.printable(string(body));
        // The application's attempt comes first.
        return new Call.FinalizeMerge(application, body.skipBytes(Integer.BYTES).readInt());
    }

    private static ExecutorId executor(ByteBuf body) {
        return new ExecutorId(string(body), string(body));
    }

    private static List<String> strings(ByteBuf body) {
        List<String> strings = new ArrayList<>();
        for (int left = count(body, Integer.BYTES); left > 0; left--) {
            strings.add(string(body));
        }
        return strings;
    }

    private static String string(ByteBuf body) {
        return body.readCharSequence(count(body, 1), StandardCharsets.UTF_8).toString();
    }

    /** Reads a length, and checks that so many items can follow. */
    private static int count(ByteBuf body, int itemBytes) {
        int count = body.readInt();
        return Objects.checkIndex(count, body.readableBytes() / itemBytes + 1);
    }
}
