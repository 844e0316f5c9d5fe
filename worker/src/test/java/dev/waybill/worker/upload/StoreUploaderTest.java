package dev.waybill.worker.upload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.waybill.common.error.ErrorCode;
import dev.waybill.common.error.WaybillException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class StoreUploaderTest {
  private final StoreUploader uploader = new StoreUploader(1, Duration.ZERO);

  @AfterEach
  void closeUploader() {
    uploader.close();
  }

  @Test
  void runsTheUploadsThatAreNotCanceledInOrderOfValue() {
    var release = new CompletableFuture<Void>();
    List<Integer> values = new ArrayList<>();
    var _ = uploader.submitUpload(100, release::join);
    for (int value : List.of(1, 3, 2)) {
      var _ = uploader.submitUpload(value, () -> values.add(value));
    }
    uploader.submitUpload(4, () -> values.add(4)).cancel(false);
    CompletableFuture<Void> idle = uploader.awaitIdle();
    assertThat(idle).isNotDone();

    release.complete(null);

    idle.join();
    assertThat(values).containsExactly(3, 2, 1);
  }

  @Test
  void repeatsAnUploadOnlyWhileTheStoreIsUnavailable() {
    var attemptCount = new AtomicInteger();

    CompletableFuture<Void> result =
        uploader.submitUpload(
            1,
            () -> {
              throw new WaybillException(
                  attemptCount.incrementAndGet() < 3
                      ? ErrorCode.STORE_UNAVAILABLE
                      : ErrorCode.IO_ERROR,
                  "simulated");
            });

    assertThatThrownBy(result::join).hasMessageContaining("simulated");
    assertThat(attemptCount).hasValue(3);
    uploader.awaitIdle().join();
  }
}
