package dev.waybill.protocol.transport;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.waybill.common.error.ErrorCode;
import dev.waybill.common.error.WaybillException;
import io.netty.channel.Channel;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import io.netty.handler.ssl.util.InsecureTrustManagerFactory;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/**
 * Mutual authentication by a shared secret, with optional TLS, for control and shuffle connections.
 *
 * <p>Call a {@code secure} method first in a channel initializer. Later handlers see {@code
 * channelActive} and data only after authentication, and earlier writes wait for it.
 */
public final class TransportSecurity {
  private static final String TLS_PROTOCOL = "TLSv1.3";

  private final byte[] secret;
  private final @Nullable SslContext serverContext;
  private final @Nullable SslContext clientContext;

  private TransportSecurity(
      String secret, @Nullable SslContext serverContext, @Nullable SslContext clientContext) {
    if (secret.isEmpty()) {
      throw new WaybillException(ErrorCode.INVALID_ARGUMENT, "The worker secret is empty");
    }
    this.secret = secret.getBytes(UTF_8);
    this.serverContext = serverContext;
    this.clientContext = clientContext;
  }

  public static TransportSecurity createPlaintext(String secret) {
    return new TransportSecurity(secret, null, null);
  }

  /**
   * Encrypts connections with the given PEM files. Clients do not validate the certificate: the
   * proof of the secret is bound to the TLS session keys, which authenticates both ends.
   */
  public static TransportSecurity createTls(
      String secret, Path certificateFile, Path privateKeyFile) {
    try {
      return new TransportSecurity(
          secret,
          SslContextBuilder.forServer(certificateFile.toFile(), privateKeyFile.toFile())
              .sslProvider(SslProvider.JDK)
              .protocols(TLS_PROTOCOL)
              .build(),
          SslContextBuilder.forClient()
              .sslProvider(SslProvider.JDK)
              .protocols(TLS_PROTOCOL)
              .trustManager(InsecureTrustManagerFactory.INSTANCE)
              .endpointIdentificationAlgorithm(null)
              .build());
    } catch (SSLException | IllegalArgumentException e) {
      throw new WaybillException(
          ErrorCode.INVALID_ARGUMENT,
          "Cannot load the TLS certificate %s and key %s: %s"
              .formatted(certificateFile, privateKeyFile, e.getMessage()),
          e);
    }
  }

  public void secureServerChannel(Channel channel) {
    secureChannel(channel, serverContext, true);
  }

  public void secureClientChannel(Channel channel) {
    secureChannel(channel, clientContext, false);
  }

  private void secureChannel(Channel channel, @Nullable SslContext context, boolean isServer) {
    if (context != null) {
      var sslHandler = context.newHandler(channel.alloc());
      sslHandler.setHandshakeTimeout(AuthenticationHandler.TIMEOUT_SECONDS, TimeUnit.SECONDS);
      channel.pipeline().addLast(sslHandler);
    }
    channel.pipeline().addLast(new AuthenticationHandler(secret, isServer));
  }
}
