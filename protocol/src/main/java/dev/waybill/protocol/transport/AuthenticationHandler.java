package dev.waybill.protocol.transport;

import dev.waybill.common.error.ErrorCode;
import dev.waybill.common.error.WaybillException;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPromise;
import io.netty.channel.PendingWriteQueue;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.nio.channels.ClosedChannelException;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.util.Arrays;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import javax.net.ssl.ExtendedSSLSession;
import org.jspecify.annotations.Nullable;

/**
 * A challenge-response handshake that removes itself from the pipeline when it succeeds.
 *
 * <p>Each end sends a nonce and then a proof: an HMAC of its role, both nonces and the TLS keying
 * material. The client's proof comes first. The server answers a wrong one with zeros, so that it
 * reveals nothing derived from the secret.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write closes the channel.
final class AuthenticationHandler extends ChannelDuplexHandler {
  static final int TIMEOUT_SECONDS = 30;

  private static final String ALGORITHM = "HmacSHA256";
  private static final int TOKEN_BYTES = 32;
  private static final SecureRandom RANDOM = new SecureRandom();

  private final byte[] secret;
  private final boolean isServer;
  private final byte[] localNonce = new byte[TOKEN_BYTES];

  /** The peer's nonce, followed by its proof. */
  private final byte[] received = new byte[2 * TOKEN_BYTES];

  private int receivedByteCount;
  private @Nullable PendingWriteQueue pendingWrites;
  private @Nullable Future<?> timeout;

  AuthenticationHandler(byte[] secret, boolean isServer) {
    this.secret = secret;
    this.isServer = isServer;
    RANDOM.nextBytes(localNonce);
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    timeout = context.executor().schedule(() -> context.close(), TIMEOUT_SECONDS, TimeUnit.SECONDS);
    context.writeAndFlush(Unpooled.wrappedBuffer(localNonce));
  }

  @Override
  public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
    if (pendingWrites == null) {
      pendingWrites = new PendingWriteQueue(context);
    }
    pendingWrites.add(message, promise);
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message)
      throws GeneralSecurityException, IOException {
    ByteBuf input = (ByteBuf) message;
    try {
      int previousCount = receivedByteCount;
      receivedByteCount = Math.min(received.length, previousCount + input.readableBytes());
      input.readBytes(received, previousCount, receivedByteCount - previousCount);
      if (!isServer && previousCount < TOKEN_BYTES && receivedByteCount >= TOKEN_BYTES) {
        context.writeAndFlush(Unpooled.wrappedBuffer(computeProof(context, false)));
      }
      if (previousCount < received.length && receivedByteCount == received.length) {
        completeHandshake(context, input);
      }
    } finally {
      input.release();
    }
  }

  @Override
  public void handlerRemoved(ChannelHandlerContext context) {
    if (timeout != null) {
      timeout.cancel(false);
    }
    if (pendingWrites != null && !pendingWrites.isEmpty()) {
      pendingWrites.removeAndFailAll(new ClosedChannelException());
    }
  }

  private void completeHandshake(ChannelHandlerContext context, ByteBuf remainingInput)
      throws GeneralSecurityException, IOException {
    boolean isAuthentic =
        MessageDigest.isEqual(
            computeProof(context, !isServer),
            Arrays.copyOfRange(received, TOKEN_BYTES, received.length));
    if (isServer) {
      context.writeAndFlush(
          Unpooled.wrappedBuffer(
              isAuthentic ? computeProof(context, true) : new byte[TOKEN_BYTES]));
    }
    if (!isAuthentic) {
      context.fireExceptionCaught(
          new WaybillException(
              ErrorCode.UNAUTHENTICATED,
              "The worker secret or TLS mode differs from that of "
                  + context.channel().remoteAddress()));
      context.close();
      return;
    }
    if (pendingWrites != null) {
      pendingWrites.removeAndWriteAll();
    }
    context.pipeline().remove(this);
    context.flush();
    context.fireChannelActive();
    if (remainingInput.isReadable()) {
      context.fireChannelRead(remainingInput.retain());
    }
  }

  private byte[] computeProof(ChannelHandlerContext context, boolean isServerProof)
      throws GeneralSecurityException, IOException {
    Mac mac = Mac.getInstance(ALGORITHM);
    mac.init(new SecretKeySpec(secret, ALGORITHM));
    mac.update((byte) (isServerProof ? 1 : 0));
    mac.update(isServer ? localNonce : received, 0, TOKEN_BYTES);
    mac.update(isServer ? received : localNonce, 0, TOKEN_BYTES);
    SslHandler sslHandler = context.pipeline().get(SslHandler.class);
    if (sslHandler != null) {
      var session = (ExtendedSSLSession) sslHandler.engine().getSession();
      mac.update(
          session.exportKeyingMaterialData("EXPORTER-Channel-Binding", new byte[0], TOKEN_BYTES));
    }
    return mac.doFinal();
  }
}
