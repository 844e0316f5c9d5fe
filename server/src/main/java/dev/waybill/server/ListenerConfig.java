package dev.waybill.server;

import java.net.InetSocketAddress;
import org.jspecify.annotations.Nullable;

/** Where a client interface listens, and how it authenticates and encrypts. Port 0 is any port. */
public record ListenerConfig(
    InetSocketAddress address, ClientSecret secret, @Nullable TlsFiles tls) {}
