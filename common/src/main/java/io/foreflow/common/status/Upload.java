package io.foreflow.common.status;

/**
 * The body of a request.
 *
 * @param encoding its Content-Encoding in lower case, or an empty text
 */
@SuppressWarnings("ArrayRecordComponent")
public record Upload(byte[] body, String encoding) {}
