package io.foreflow.common.net;

import io.foreflow.common.settings.Setting;
import java.nio.file.Path;

/** A node's identity, as {@code foreflow certs} writes it. */
public record TlsFiles(
        @Setting("The cluster's certificate authority, in PEM.")
        Path authority,

        @Setting("This node's certificate, in PEM. Its common name is the node's, such as agent7.")
        Path certificate,

        @Setting("This node's private key, in PKCS #8 PEM.") Path key) {}
