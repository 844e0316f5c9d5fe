package dev.waybill.execution.window;

/** Numbers the rows that a value function counts. */
interface CountedRows {
  CountedRows ALL =
      new CountedRows() {
        @Override
        public long countRowsBefore(long rowIndex) {
          return rowIndex;
        }

        @Override
        public long findRow(long ordinal) {
          return ordinal;
        }
      };

  /** Returns the number of counted rows before {@code rowIndex}, which may equal the row count. */
  long countRowsBefore(long rowIndex);

  /** Returns the index of the counted row that has {@code ordinal} counted rows before it. */
  long findRow(long ordinal);
}
