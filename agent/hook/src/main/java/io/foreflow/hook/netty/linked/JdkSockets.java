package io.foreflow.hook.netty.linked;

import java.io.FileDescriptor;
import java.lang.reflect.Method;
import java.net.ProtocolFamily;
import java.net.SocketOption;
import java.net.StandardProtocolFamily;
import java.net.StandardSocketOptions;
import org.jspecify.annotations.Nullable;

/** What marking a socket needs of the JDK. It is linked, because only the hook's own loader is let into {@code sun.nio.ch}. */
public final class JdkSockets {
    private static final int ECN_BITS = 2;

    /** Found at the first mark, so that a JDK without them costs only the marks. */
    private static volatile @Nullable JdkSockets found;

    private final Method descriptor = Class.forName("sun.nio.ch.SelChImpl").getMethod("getFD");
    private final Method set = Class.forName("sun.nio.ch.Net")
            .getDeclaredMethod(
                    "setSocketOption", FileDescriptor.class, ProtocolFamily.class, SocketOption.class, Object.class);

    private JdkSockets() throws ReflectiveOperationException {
        descriptor.setAccessible(true);
        set.setAccessible(true);
    }

    public static int trafficClass(int dscp) {
        return dscp << ECN_BITS;
    }

    /** The JDK's sockets are dual-stack, and before Java 25 its public option then marks only IPv6 packets. */
    public static void markIpv4(Object socket, int dscp) throws ReflectiveOperationException {
        JdkSockets jdk = found;
        if (jdk == null) {
            jdk = new JdkSockets();
            found = jdk;
        }
        jdk.set.invoke(
                null,
                jdk.descriptor.invoke(socket),
                StandardProtocolFamily.INET,
                StandardSocketOptions.IP_TOS,
                trafficClass(dscp));
    }
}
