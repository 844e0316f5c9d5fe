package dev.waybill.cli.cluster;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * The stages of a process's exit on Linux. Its command line disappears when its first thread exits,
 * while the other threads may still write files and hold its ports and locks. {@link
 * ProcessHandle#isAlive} stays true until its parent collects it, which may never happen.
 */
public enum ProcessExit {
  NOT_STARTED,
  IN_PROGRESS,
  COMPLETE;

  // Indexes in /proc/PID/stat, from the field that follows the command's name.
  private static final int STATE_INDEX = 0;
  private static final int FLAGS_INDEX = 6;
  private static final int THREAD_COUNT_INDEX = 17;
  private static final long PF_EXITING = 4;

  public static ProcessExit of(ProcessHandle process) {
    try {
      String status = Files.readString(Path.of("/proc/" + process.pid(), "stat"), ISO_8859_1);
      String[] fields = status.substring(status.lastIndexOf(')') + 2).split(" ", -1);
      if (!process.isAlive()
          || (fields[STATE_INDEX].equals("Z") && fields[THREAD_COUNT_INDEX].equals("1"))) {
        return COMPLETE;
      }
      return (Long.parseLong(fields[FLAGS_INDEX]) & PF_EXITING) == 0 ? NOT_STARTED : IN_PROGRESS;
    } catch (IOException _) {
      return process.isAlive() ? NOT_STARTED : COMPLETE;
    }
  }
}
