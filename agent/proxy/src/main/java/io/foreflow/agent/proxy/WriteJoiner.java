package io.foreflow.agent.proxy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Joins consecutive writes into one, because Netty's work for each is as much as the agent's for a small block. Heads
 * and blocks that were cut from one read become one slice again, and short messages are copied together.
 */
final class WriteJoiner {
    private static final int SHORT_BYTES = 64;

    private final Consumer<ByteBuf> output;

    /** Its bytes from {@code start} to {@code end} are waiting. */
    private @Nullable ByteBuf whole;

    private int start;
    private int end;
    private @Nullable ByteBuf shortMessages;

    WriteJoiner(Consumer<ByteBuf> output) {
        this.output = output;
    }

    @SuppressWarnings("ReferenceEquality")
    void add(ByteBuf bytes) {
        ByteBuf source = bytes.unwrap();
        if (source != null && source.hasMemoryAddress()) {
            int index = (int) (bytes.memoryAddress() - source.memoryAddress()) + bytes.readerIndex();
            if (source != whole || index != end) {
                finish();
                whole = source.retain();
                start = index;
            }
            end = index + bytes.readableBytes();
            bytes.release();
        } else if (bytes.readableBytes() <= SHORT_BYTES) {
            ByteBuf messages = shortMessages;
            if (messages == null) {
                finish();
                messages = Unpooled.buffer(SHORT_BYTES);
            }
            shortMessages = messages.writeBytes(bytes);
            bytes.release();
        } else {
            finish();
            output.accept(bytes);
        }
    }

    /** Passes on whatever is waiting. */
    void finish() {
        ByteBuf joined = whole == null ? shortMessages : whole.slice(start, end - start);
        whole = null;
        shortMessages = null;
        if (joined != null) {
            output.accept(joined);
        }
    }
}
