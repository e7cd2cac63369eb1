package io.foreflow.common.status;

import io.foreflow.common.BadInputException;
import io.foreflow.common.DurableFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.UUID;

/** The secret that stands in for an operator's certificate on a node without TLS. Whoever can read its file may act. */
public final class AdminToken {
    private AdminToken() {}

    public static String readOrCreate(Path file) {
        try {
            if (Files.notExists(file)) {
                DurableFile.write(file, UUID.randomUUID() + "\n");
            }
        } catch (IOException e) {
            throw BadInputException.ofFile("cannot write the admin token", e);
        }
        return read(file);
    }

    static String read(Path file) {
        try {
            String token = Files.readString(file).strip();
            if (token.isEmpty()) {
                throw new BadInputException(file + " is empty; delete it, and the node writes a new admin token");
            }
            return token;
        } catch (IOException e) {
            throw BadInputException.ofFile("cannot read the admin token", e);
        }
    }
}
