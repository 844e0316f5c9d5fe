package dev.waybill.storage.lake;

import dev.waybill.common.io.TableHandle;
import dev.waybill.common.type.Type;
import dev.waybill.storage.scan.ExactText;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import org.apache.iceberg.MetadataColumns;
import org.jspecify.annotations.Nullable;

/**
 * The virtual BIGINT columns from which a write copies the row lineage of Iceberg format version 3.
 * Only the snapshot of the written table has them.
 */
public enum RowLineage {
  /** NULL unless the file stores it. The row then has FIRST_ROW_ID plus its index in the file. */
  ROW_ID(MetadataColumns.ROW_ID.fieldId()),
  /** NULL unless the file stores it. The row then has DATA_SEQUENCE_NUMBER. */
  LAST_UPDATED_SEQUENCE_NUMBER(MetadataColumns.LAST_UPDATED_SEQUENCE_NUMBER.fieldId()),
  // These come from the manifest. Their field ids are reserved, and unassigned.
  FIRST_ROW_ID(Integer.MAX_VALUE - 198),
  DATA_SEQUENCE_NUMBER(Integer.MAX_VALUE - 199);

  private final int fieldId;

  RowLineage(int fieldId) {
    this.fieldId = fieldId;
  }

  /** Returns whether the scans of the Iceberg table {@code table} can read these columns. */
  public static boolean isReadable(TableHandle table) {
    return LakeLayout.decodeLayout(table).findColumn(ROW_ID.fieldId).isPresent();
  }

  public static List<String> listColumnNames() {
    return Arrays.stream(values()).map(RowLineage::getColumnName).toList();
  }

  public int getFieldId() {
    return fieldId;
  }

  public String getColumnName() {
    return "$" + name().toLowerCase(Locale.ROOT);
  }

  /** Returns the file attribute that gives every row {@code value}. */
  public String formatAttribute(@Nullable Long value) {
    return new FileAttribute.Constant(fieldId, ExactText.formatValue(Type.BIGINT, value))
        .formatAttribute();
  }
}
