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
    /** Found at the first mark, so that a JDK without them costs only the marks. */
    private static volatile @Nullable JdkSockets found;

    private final Method descriptor = Class.forName("sun.nio.ch.SelChImpl").getMethod("getFD");
    private final Method set = Class.forName("sun.nio.ch.Net")
            .getDeclaredMethod(
                    "setSocketOption", FileDescriptor.class, ProtocolFamily.class, SocketOption.class, Object.class);
    private final Method get = Class.forName("sun.nio.ch.Net")
            .getDeclaredMethod("getSocketOption", FileDescriptor.class, ProtocolFamily.class, SocketOption.class);

    private JdkSockets() throws ReflectiveOperationException {
        descriptor.setAccessible(true);
        set.setAccessible(true);
        get.setAccessible(true);
    }

    /** The JDK's sockets are dual-stack, and before Java 25 its public option then marks only IPv6 packets. */
    public static void setIpv4Tos(Object socket, int value) throws ReflectiveOperationException {
        JdkSockets jdk = find();
        jdk.set.invoke(
                null, jdk.descriptor.invoke(socket), StandardProtocolFamily.INET, StandardSocketOptions.IP_TOS, value);
    }

    public static int ipv4Tos(Object socket) throws ReflectiveOperationException {
        JdkSockets jdk = find();
        return (Integer) jdk.get.invoke(
                null, jdk.descriptor.invoke(socket), StandardProtocolFamily.INET, StandardSocketOptions.IP_TOS);
    }

    private static JdkSockets find() throws ReflectiveOperationException {
        JdkSockets jdk = found;
        if (jdk == null) {
            jdk = new JdkSockets();
            found = jdk;
        }
        return jdk;
    }
}
