package io.foreflow.hook.spark.linked;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.function.Supplier;
import org.apache.spark.network.buffer.ManagedBuffer;
import org.apache.spark.network.buffer.NioManagedBuffer;

/** Stands in an answer for a block that is to be looked up again. It is never sent. */
final class UnfoundBlock extends NioManagedBuffer {
    /** It gives its stream's next block, so a stream's are called in order. It throws what Spark's look-up does. */
    final Supplier<ManagedBuffer> lookUp;

    UnfoundBlock(Supplier<ManagedBuffer> lookUp) {
        super(ByteBuffer.allocate(0));
        this.lookUp = lookUp;
    }

    @Override
    public Object convertToNetty() throws IOException {
        throw new IOException("the block was not found");
    }

    /** It overrides Spark 4's. */
    public Object convertToNettyForSsl() throws IOException {
        return convertToNetty();
    }
}
