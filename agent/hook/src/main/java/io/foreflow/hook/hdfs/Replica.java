package io.foreflow.hook.hdfs;

import io.foreflow.hook.protocol.BlockCall;
import java.io.IOException;
import java.lang.reflect.Method;
import java.nio.MappedByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.Paths;

/** The files in which a DataNode keeps one block. */
final class Replica {
    /** The hook is not linked against Hadoop, whose classes may be in any loader. */
    private static final class Methods {
        final Method dataset;
        final Method length;
        final Method paths;
        final Method blockPath;
        final Method checksumPath;
        final Method unmap;

        Methods(Class<?> dataNode) throws ReflectiveOperationException {
            ClassLoader hadoop = dataNode.getClassLoader();
            dataset = dataNode.getMethod("getFSDataset");
            Class<?> block = hadoop.loadClass("org.apache.hadoop.hdfs.protocol.ExtendedBlock");
            length = block.getMethod("getNumBytes");
            paths = dataset.getReturnType().getMethod("getBlockLocalPathInfo", block);
            blockPath = paths.getReturnType().getMethod("getBlockPath");
            checksumPath = paths.getReturnType().getMethod("getMetaPath");
            unmap = hadoop.loadClass("org.apache.hadoop.io.nativeio.NativeIO$POSIX")
                    .getMethod("munmap", MappedByteBuffer.class);
        }
    }

    private static final ClassValue<Methods> METHODS = new ClassValue<Methods>() {
        @Override
        protected Methods computeValue(Class<?> dataNode) {
            try {
                return new Methods(dataNode);
            } catch (ReflectiveOperationException e) {
                throw new IllegalStateException(e);
            }
        }
    };

    final long sizeBytes;

    private final Methods methods;
    private final Path file;
    private final Path checksumFile;

    private Replica(Methods methods, Object paths) throws IOException, ReflectiveOperationException {
        this.methods = methods;
        file = Paths.get((String) methods.blockPath.invoke(paths));
        checksumFile = Paths.get((String) methods.checksumPath.invoke(paths));
        sizeBytes = Files.size(file);
    }

    static Replica of(Object dataNode, Object block) throws IOException, ReflectiveOperationException {
        Methods methods = METHODS.get(dataNode.getClass());
        return new Replica(methods, methods.paths.invoke(methods.dataset.invoke(dataNode), block));
    }

    /** How long the client takes the block to be. Unlike {@link #of}, this takes no lock and makes no system call. */
    static long claimedBytes(Object dataNode, Object block) throws ReflectiveOperationException {
        return (Long) METHODS.get(dataNode.getClass()).length.invoke(block);
    }

    /** Linux tells this only to a file's owner, so the agent cannot ask. No page is touched. */
    boolean isCached(long start, long end) throws IOException, ReflectiveOperationException {
        try (FileChannel channel = FileChannel.open(file)) {
            MappedByteBuffer pages = channel.map(FileChannel.MapMode.READ_ONLY, start, end - start);
            try {
                return pages.isLoaded();
            } finally {
                methods.unmap.invoke(null, pages);
            }
        }
    }

    BlockCall call(long start, long end, String client) throws IOException {
        Path real = file.toRealPath();
        long device = (Long) Files.getAttribute(real, "unix:dev");
        return new BlockCall(
                real.toString(),
                real.resolveSibling(checksumFile.getFileName()).toString(),
                device,
                sizeBytes,
                start,
                end,
                client);
    }
}
