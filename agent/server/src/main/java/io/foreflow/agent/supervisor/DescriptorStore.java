package io.foreflow.agent.supervisor;

import com.sun.jna.Library;
import com.sun.jna.Native;
import io.netty.channel.unix.FileDescriptor;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * systemd's store of descriptors, which keeps the listening sockets while it restarts the whole service, and gives them
 * up when it stops it. Outside a unit that has one, it is empty and keeps nothing.
 */
final class DescriptorStore {
    private static final int FIRST_INHERITED = 3;

    /** systemd does not say when it has closed its copy, and the same port may be bound next. */
    private static final long REMOVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    private static final Logger LOG = LoggerFactory.getLogger(DescriptorStore.class);

    /** From {@code sd-daemon.h}. */
    interface Systemd extends Library {
        int sd_pid_notify_with_fds(int pid, int unsetEnvironment, String state, int[] descriptors, int count);
    }

    private DescriptorStore() {}

    /** Every unit that Foreflow has shipped names a state directory. */
    static boolean isMissingFromUnit() {
        return System.getenv("STATE_DIRECTORY") != null && System.getenv("NOTIFY_SOCKET") == null;
    }

    static List<FileDescriptor> inherited() {
        boolean ours = Long.toString(ProcessHandle.current().pid()).equals(System.getenv("LISTEN_PID"));
        return IntStream.range(0, ours ? Integer.parseInt(System.getenv("LISTEN_FDS")) : 0)
                .mapToObj(index -> new FileDescriptor(FIRST_INHERITED + index))
                .toList();
    }

    /** systemd ignores a socket that it has already. */
    static void keep(String name, FileDescriptor socket) {
        send("FDSTORE=1\nFDNAME=" + name, socket.intValue());
    }

    static void remove(String name) {
        if (send("FDSTOREREMOVE=1\nFDNAME=" + name)) {
            LockSupport.parkNanos(REMOVAL_NANOS);
        }
    }

    private static boolean send(String state, int... descriptors) {
        try {
            return System.getenv("NOTIFY_SOCKET") != null
                    && Native.load("libsystemd.so.0", Systemd.class)
                                    .sd_pid_notify_with_fds(0, 0, state, descriptors, descriptors.length)
                            > 0;
        } catch (LinkageError e) {
            LOG.warn("systemd will not keep the ports open through a restart: {}", e.toString());
            return false;
        }
    }
}
