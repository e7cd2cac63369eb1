import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.OutputStream;
import java.util.Base64;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.zip.CRC32;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Path;

/** The lines that every job sorts. The right answer is worked out without Hadoop. As a program, it writes them. */
public final class Table {
    static final String PATH = "/table";
    static final int FILES = 6;
    private static final int LINES = 30_000;
    private static final long SUM = IntStream.range(0, FILES * LINES).mapToLong(n -> checksum(line(n))).sum();

    public static void main(String[] args) throws IOException {
        FileSystem files = FileSystem.get(new Configuration());
        for (int file = 0; file < FILES; file++) {
            try (OutputStream out = files.create(new Path(PATH, "part" + file))) {
                for (int n = file * LINES; n < (file + 1) * LINES; n++) {
                    out.write((line(n) + "\n").getBytes(US_ASCII));
                }
            }
        }
    }

    private static String line(int number) {
        byte[] bytes = new byte[750];
        new Random(number * 0x9E3779B97F4A7C15L).nextBytes(bytes);
        String text = Base64.getEncoder().encodeToString(bytes);
        return text.substring(0, 16) + "\t" + text.substring(16);
    }

    private static long checksum(String line) {
        CRC32 crc = new CRC32();
        crc.update(line.getBytes(US_ASCII));
        return crc.getValue();
    }

    /** Each part must be in order, and together they must have each line once. They are then deleted. */
    static String check(FileSystem files, Path output) throws IOException {
        long count = 0;
        long sum = 0;
        for (FileStatus part : files.globStatus(new Path(output, "part-*"))) {
            try (BufferedReader in = new BufferedReader(new InputStreamReader(files.open(part.getPath()), US_ASCII))) {
                String last = "";
                for (String line; (line = in.readLine()) != null; last = line) {
                    Record.require(line.compareTo(last) > 0, part.getPath() + " is out of order");
                    count++;
                    sum += checksum(line);
                }
            }
        }
        Record.require(count == FILES * LINES && sum == SUM, count + " lines, whose checksums add up to " + sum);
        files.delete(output, true);
        return "";
    }
}
