package io.foreflow.lab.hadoop;

import java.io.IOException;
import java.util.List;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.io.BytesWritable;
import org.apache.hadoop.io.SequenceFile;

/** Checks a sort's output against its input, which it makes afresh and without Hadoop. */
final class Validation {
    private Validation() {}

    /** Returns what is wrong with the parts' order, count or content, or the empty string. */
    static String problemWith(List<Path> parts, SortRecords input, Configuration configuration) throws IOException {
        BytesWritable previous = new BytesWritable();
        BytesWritable key = new BytesWritable();
        BytesWritable value = new BytesWritable();
        long count = 0;
        long checksum = 0;
        for (Path part : parts) {
            try (SequenceFile.Reader reader = new SequenceFile.Reader(configuration, SequenceFile.Reader.file(part))) {
                while (reader.next(key, value)) {
                    if (key.compareTo(previous) < 0) {
                        return "record " + count + ", in " + part.getName() + ", is out of order";
                    }
                    previous.set(key);
                    count++;
                    checksum += SortRecords.checksum(key, value);
                }
            }
        }
        if (count != input.count()) {
            return "wrote " + count + " records instead of " + input.count();
        }
        return checksum == input.checksum() ? "" : "wrote records that differ from its input";
    }
}
