package dev.waybill.worker;

import java.util.ArrayDeque;
import java.util.Deque;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Closes resources in reverse order. A failure is logged and stops no other. Not thread-safe. */
final class ResourceStack implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(ResourceStack.class);

  private final Deque<AutoCloseable> resources = new ArrayDeque<>();

  <T extends AutoCloseable> T addResource(T resource) {
    resources.push(resource);
    return resource;
  }

  @Override
  public void close() {
    while (!resources.isEmpty()) {
      AutoCloseable resource = resources.pop();
      try {
        resource.close();
      } catch (Exception e) {
        LOGGER.warn("Cannot close a {}", resource.getClass().getSimpleName(), e);
      }
    }
  }
}
