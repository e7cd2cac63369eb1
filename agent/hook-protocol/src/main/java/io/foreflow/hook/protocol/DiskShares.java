package io.foreflow.hook.protocol;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.LinkedHashMap;
import java.util.Map;

/** The agent's advice on its own disks: the pace of each directory, from which a hook works out its share of the new files. */
public final class DiskShares {
    /** The {@link AdviceFile} for the map outputs and spills of tasks. */
    public static final String FOR_TASKS = "tasks.advice";

    /** The {@link AdviceFile} for a DataNode's new blocks. */
    public static final String FOR_VOLUMES = "volumes.advice";

    /** What a hook says that it is {@link Events#serving} once a DataNode follows that advice. */
    public static final String VOLUMES_FRAMEWORK = "hdfs-volumes";

    private final Map<String, DiskPace> byDirectory;

    /** @param byDirectory by absolute path. Empty where nothing is steered, as in {@code observe} mode */
    public DiskShares(Map<String, DiskPace> byDirectory) {
        this.byDirectory = byDirectory;
    }

    public boolean isEmpty() {
        return byDirectory.isEmpty();
    }

    /** That of the nearest directory at or above this absolute path, or {@link DiskPace#UNKNOWN} if the agent has named none. */
    public DiskPace paceOf(String path) {
        for (int end = path.length(); end > 0; end = path.lastIndexOf('/', end - 1)) {
            DiskPace pace = byDirectory.get(path.substring(0, end));
            if (pace != null) {
                return pace;
            }
        }
        return DiskPace.UNKNOWN;
    }

    public byte[] encode() {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        try (DataOutputStream out = new DataOutputStream(bytes)) {
            // The hook of 0.4.0 reads this as an empty list, and stands aside. It would steer to disks that refuse
            // files.
            out.writeInt(0);
            out.writeInt(byDirectory.size());
            for (Map.Entry<String, DiskPace> directory : byDirectory.entrySet()) {
                out.writeUTF(directory.getKey());
                out.writeDouble(directory.getValue().speed);
                out.writeInt(directory.getValue().waitMillis);
                out.writeLong(directory.getValue().freeInodes);
                out.writeLong(directory.getValue().totalInodes);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return bytes.toByteArray();
    }

    /** It skips trailing bytes, which a later agent may add. */
    public static DiskShares decode(ByteBuffer body) throws IOException {
        byte[] bytes = new byte[body.remaining()];
        body.get(bytes);
        DataInputStream in = new DataInputStream(new ByteArrayInputStream(bytes));
        if (in.readInt() != 0) {
            throw new IOException("the advice is of release 0.4.0");
        }
        Map<String, DiskPace> byDirectory = new LinkedHashMap<>();
        for (int left = in.readInt(); left > 0; left--) {
            byDirectory.put(in.readUTF(), new DiskPace(in.readDouble(), in.readInt(), in.readLong(), in.readLong()));
        }
        return new DiskShares(byDirectory);
    }
}
