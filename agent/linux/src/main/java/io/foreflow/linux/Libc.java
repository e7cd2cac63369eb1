package io.foreflow.linux;

import com.sun.jna.LastErrorException;
import com.sun.jna.Native;
import com.sun.jna.Platform;
import com.sun.jna.Pointer;
import java.nio.ByteBuffer;

/** Every call of 64-bit Linux that the agent needs and Java lacks. */
public final class Libc {
    /** Also {@code IN_NONBLOCK}. */
    public static final int O_NONBLOCK = 0x800;

    public static final int O_RDWR = 2;

    /** Also {@code IN_CLOEXEC}. */
    public static final int O_CLOEXEC = 0x80000;

    public static final int O_NOFOLLOW = Platform.isARM() || Platform.isPPC() ? 0x8000 : 0x20000;

    /** Needs no leave to read. With {@link #O_NOFOLLOW} it opens a link itself, in which no name can be looked up. */
    public static final int O_PATH = 0x200000;

    public static final int ENOSPC = 28;

    public static final int SYNC_FILE_RANGE_WRITE = 2;
    public static final int SYNC_FILE_RANGE_WRITE_AND_WAIT = 7;

    /** The same number on every processor. */
    private static final long SYS_OPENAT2 = 437;

    private static final long AT_FDCWD = -100;
    private static final long RESOLVE_NO_SYMLINKS = 4;

    static {
        Native.register(Libc.class, Platform.C_LIBRARY_NAME);
    }

    private Libc() {}

    /** Binds the calls now, on this thread. That unpacks a library to a disk, which an event loop must not wait for. */
    public static void load() {}

    /** Refuses every link on the way. Returns -1 on any failure, and so always before Linux 5.6. */
    public static int openWithoutLinks(String path, int flags) {
        long[] how = {flags, 0, RESOLVE_NO_SYMLINKS};
        return (int) syscall(SYS_OPENAT2, AT_FDCWD, path, how, (long) how.length * Long.BYTES);
    }

    private static native long syscall(long number, long directory, String path, long[] how, long howBytes);

    public static native int open(String path, int flags) throws LastErrorException;

    public static native int openat(int directory, String name, int flags) throws LastErrorException;

    /** From the buffer's position on, which it leaves alone. JNA would copy all of one that is not direct. */
    public static native long read(int descriptor, ByteBuffer into, long count);

    public static native long write(int descriptor, byte[] from, long count);

    public static native long pread(int descriptor, byte[] into, long count, long offset) throws LastErrorException;

    public static native int sync_file_range(int descriptor, long offset, long length, int flags);

    public static native int ioctl(int descriptor, long request, long[] argument);

    public static native int close(int descriptor);

    public static native int inotify_init1(int flags) throws LastErrorException;

    public static native int inotify_add_watch(int descriptor, String path, int mask) throws LastErrorException;

    public static native int inotify_rm_watch(int descriptor, int watch);

    public static native int mkfifo(String path, int mode) throws LastErrorException;

    public static native int poll(int[] descriptors, long count, int waitMillis);

    public static native long recvmsg(int descriptor, Pointer header, int flags);

    static native int statfs(String path, long[] counts);

    static native int socket(int domain, int type, int protocol);

    static native long send(int socket, ByteBuffer from, long bytes, int flags);

    static native long sendto(int socket, byte[] from, long bytes, int flags, byte[] address, int addressBytes);

    static native long recv(int socket, ByteBuffer into, long bytes, int flags);
}
