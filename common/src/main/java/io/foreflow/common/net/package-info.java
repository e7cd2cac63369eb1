/** Sockets, event loops and framed messages. {@link io.foreflow.common.net.Network} is the way in. */
package io.foreflow.common.net;
