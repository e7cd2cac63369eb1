package io.foreflow.common.net;

import io.netty.buffer.ByteBufAllocator;
import javax.net.ssl.SSLEngine;

/** Makes the TLS engines of one set of {@link Certificates}. */
@FunctionalInterface
interface Engines {
    SSLEngine create(ByteBufAllocator allocator, boolean asServer);
}
