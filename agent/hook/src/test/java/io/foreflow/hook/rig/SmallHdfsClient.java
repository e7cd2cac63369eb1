package io.foreflow.hook.rig;

import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;

/** Has a running {@link SmallHdfs} take a step that may fail. */
public final class SmallHdfsClient {
    private SmallHdfsClient() {}

    /** Returns "right", "wrong" or the exception. */
    public static String take(int port, String file, String step) throws IOException {
        try (Socket client = new Socket(InetAddress.getLoopbackAddress(), port)) {
            DataOutputStream out = new DataOutputStream(client.getOutputStream());
            out.writeUTF(file);
            out.writeUTF(step);
            return new DataInputStream(client.getInputStream()).readUTF();
        }
    }
}
