package io.foreflow.agent.frameworks.spark;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;

/** Encodes Spark's messages for tests. */
final class Wire {

    private Wire() {}

    static byte[] fetch(ExecutorId writer, int shuffle, long map, boolean batched, int... partitions) {
        ByteBuf body =
                executor(9, writer).writeInt(shuffle).writeInt(1).writeLong(map).writeInt(1);
        body.writeInt(partitions.length);
        Arrays.stream(partitions).forEach(body::writeInt);
        return ByteBufUtil.getBytes(body.writeBoolean(batched));
    }

    static byte[] open(ExecutorId writer, String... names) {
        return ByteBufUtil.getBytes(strings(executor(0, writer), List.of(names)));
    }

    static byte[] register(ExecutorId executor, List<Path> directories) {
        ByteBuf body = strings(
                executor(2, executor), directories.stream().map(Path::toString).toList());
        return ByteBufUtil.getBytes(string(body.writeInt(64), "sort"));
    }

    static byte[] finalizeMerge(String application, int shuffle) {
        return ByteBufUtil.getBytes(string(Unpooled.buffer().writeByte(13), application)
                .writeInt(1)
                .writeInt(shuffle)
                .writeInt(2));
    }

    /** The first step of a key exchange. */
    static byte[] login(String application) {
        return ByteBufUtil.getBytes(string(Unpooled.buffer().writeByte(0xFB), application));
    }

    private static ByteBuf executor(int type, ExecutorId id) {
        return string(string(Unpooled.buffer().writeByte(type), id.application()), id.executor());
    }

    private static ByteBuf strings(ByteBuf out, List<String> texts) {
        out.writeInt(texts.size());
        texts.forEach(text -> string(out, text));
        return out;
    }

    private static ByteBuf string(ByteBuf out, String text) {
        byte[] bytes = text.getBytes(StandardCharsets.UTF_8);
        return out.writeInt(bytes.length).writeBytes(bytes);
    }
}
