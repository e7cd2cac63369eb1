package io.foreflow.common;

import java.io.IOException;
import java.nio.charset.CharacterCodingException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.FileSystemException;
import java.nio.file.NoSuchFileException;
import java.nio.file.NotDirectoryException;

/** Something that the user can put right. The message names the cause, and the command exits with status 2. */
public class BadInputException extends RuntimeException {
    private static final long serialVersionUID = 1L;

    public BadInputException(String message) {
        super(message);
    }

    public BadInputException(String message, Throwable cause) {
        super(message, cause);
    }

    /** Says what could not be done with a file, and then why, in words instead of an exception's name. */
    public static BadInputException ofFile(String failure, IOException cause) {
        return new BadInputException(describe(failure, cause), cause);
    }

    public static String describe(String failure, IOException cause) {
        String file = cause instanceof FileSystemException named ? named.getFile() : null;
        String where = file == null || failure.contains(file) ? "" : file + ": ";
        return failure + ": " + where + reason(cause);
    }

    public int exitStatus() {
        return 2;
    }

    private static String reason(IOException cause) {
        if (cause instanceof NoSuchFileException) {
            return "no such file";
        } else if (cause instanceof AccessDeniedException) {
            return "permission denied";
        } else if (cause instanceof FileAlreadyExistsException) {
            return "a file of that name is in the way";
        } else if (cause instanceof NotDirectoryException) {
            return "not a directory";
        } else if (cause instanceof CharacterCodingException) {
            return "not UTF-8 text; save it as UTF-8";
        }
        String reason = cause instanceof FileSystemException named ? named.getReason() : cause.getMessage();
        return reason == null ? cause.toString() : reason;
    }
}
