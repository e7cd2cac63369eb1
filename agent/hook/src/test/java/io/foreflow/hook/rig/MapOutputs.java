package io.foreflow.hook.rig;

import java.io.ByteArrayOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.zip.CRC32;
import org.apache.hadoop.io.WritableUtils;

/** The files of a MapReduce job with one reducer, under a NodeManager's local directory. */
public record MapOutputs(Path local, int maps, int blockBytes) {
    static final String SECRET = "the job's secret";
    private static final String JOB = "1700000000000_0001";

    MapOutputs write() throws IOException {
        for (int map = 0; map < maps; map++) {
            Files.createDirectories(dataFile(map).getParent());
            Files.write(dataFile(map), block(map));
            ByteBuffer index = ByteBuffer.allocate(4 * Long.BYTES)
                    .putLong(0)
                    .putLong(blockBytes)
                    .putLong(blockBytes);
            CRC32 checksum = new CRC32();
            checksum.update(index.array(), 0, index.position());
            Files.write(
                    dataFile(map).resolveSibling("file.out.index"),
                    index.putLong(checksum.getValue()).array());
        }
        return this;
    }

    public Path dataFile(int map) {
        return local.resolve("usercache/user/appcache/application_" + JOB + "/output/" + name(map) + "/file.out");
    }

    /** The path and query of a request for them all. */
    public String target() {
        return IntStream.range(0, maps)
                .mapToObj(MapOutputs::name)
                .collect(Collectors.joining(",", "/mapOutput?job=job_" + JOB + "&reduce=0&map=", ""));
    }

    /** A map's header and block, as a reducer must get them. */
    public byte[] segment(int map) throws IOException {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        DataOutputStream out = new DataOutputStream(bytes);
        WritableUtils.writeVInt(out, name(map).length());
        out.writeBytes(name(map));
        WritableUtils.writeVLong(out, blockBytes);
        WritableUtils.writeVLong(out, blockBytes);
        WritableUtils.writeVInt(out, 0);
        out.write(block(map));
        return bytes.toByteArray();
    }

    private byte[] block(int map) {
        byte[] bytes = new byte[blockBytes];
        new Random(map).nextBytes(bytes);
        return bytes;
    }

    private static String name(int map) {
        return "attempt_%s_m_%06d_0".formatted(JOB, map);
    }
}
