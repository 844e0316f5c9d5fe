package dev.waybill.server;

import dev.waybill.common.error.ErrorCode;
import dev.waybill.common.error.WaybillException;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.nio.file.Path;
import java.util.function.Supplier;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLException;

/** A PEM certificate chain and its PKCS#8 private key. */
public record TlsFiles(Path certificateFile, Path privateKeyFile) {
  public SSLContext createServerContext() {
    return buildContext(
        certificateFile,
        () -> SslContextBuilder.forServer(certificateFile.toFile(), privateKeyFile.toFile()));
  }

  /** Returns a context that trusts only the PEM certificates in {@code trustFile}. */
  public static SSLContext createClientContext(Path trustFile) {
    return buildContext(
        trustFile, () -> SslContextBuilder.forClient().trustManager(trustFile.toFile()));
  }

  private static SSLContext buildContext(Path file, Supplier<SslContextBuilder> builder) {
    try {
      return ((JdkSslContext) builder.get().sslProvider(SslProvider.JDK).build()).context();
    } catch (SSLException | IllegalArgumentException e) {
      throw new WaybillException(
          ErrorCode.INVALID_ARGUMENT,
          "Cannot load the TLS certificate %s: %s".formatted(file, e.getMessage()),
          e);
    }
  }
}
