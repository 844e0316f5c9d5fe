package dev.waybill.common.vector;

import java.lang.ref.WeakReference;
import org.jspecify.annotations.Nullable;

/**
 * Identifies the dictionary for which an operator has cached results. It does not retain the
 * dictionary, because only the producer reserves memory for it, and only while it is current.
 */
public final class DictionaryIdentity {
  private @Nullable WeakReference<BytesVector> reference;

  /** Makes {@code dictionary} the current one, and returns whether it differs from the previous. */
  public boolean replaceDictionary(BytesVector dictionary) {
    if (reference != null && reference.refersTo(dictionary)) {
      return false;
    }
    reference = new WeakReference<>(dictionary);
    return true;
  }

  public void clearDictionary() {
    reference = null;
  }
}
