package dev.waybill.coordinator.state;

import dev.waybill.coordinator.record.LogRecord;
import dev.waybill.coordinator.record.SealRecord;
import dev.waybill.coordinator.record.StateSnapshot;
import dev.waybill.coordinator.record.WaveRecord;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The unfinished waves that have shuffled some of their rows. Losing one costs only time. */
public final class LoggedWaves {
  private final Map<String, WaveRecord> wavesById = new LinkedHashMap<>();

  /** Returns the oldest wave first. */
  public List<WaveRecord> listWaves() {
    return List.copyOf(wavesById.values());
  }

  public boolean containsWave(String waveId) {
    return wavesById.containsKey(waveId);
  }

  void addWave(WaveRecord wave) {
    wavesById.put(wave.getPlan().getQueryId(), wave);
  }

  void applyScan(SealRecord scan) {
    wavesById.computeIfPresent(
        scan.getQueryId(), (_, wave) -> wave.toBuilder().setScan(scan).build());
  }

  void removeWave(String waveId) {
    wavesById.remove(waveId);
  }

  void addRecords(StateSnapshot.Builder snapshot) {
    wavesById
        .values()
        .forEach(wave -> snapshot.addRecords(LogRecord.newBuilder().setWaveAdded(wave)));
  }
}
