package dev.waybill.connect.relation;

import dev.waybill.common.type.Field;
import dev.waybill.connect.type.Refusals;
import dev.waybill.sql.rewrite.Lists;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An item of a select list.
 *
 * @param aliases empty, one name, or the names of a generator's columns
 * @param metadata a JSON object that replaces the column's metadata, or null
 */
record SelectItem(Term term, List<String> aliases, @Nullable String metadata) {
  static SelectItem of(Term term) {
    return new SelectItem(term, List.of(), null);
  }

  String getOnlyName() {
    if (aliases.size() > 1) {
      throw Refusals.createInvalid(
          "MULTI_ALIAS_WITHOUT_GENERATOR", "The aliases %s require a generator".formatted(aliases));
    }
    return aliases.isEmpty() ? term.name() : aliases.getFirst();
  }

  /** Returns the term, under its alias if it has one. */
  Term getNamedTerm() {
    return aliases.isEmpty() ? term : term.withName(getOnlyName());
  }

  Attribute applyMetadata(Attribute attribute) {
    return metadata == null ? attribute : attribute.withMetadata(metadata);
  }

  List<Attribute> createAttributes(Translation translation, Scope scope) {
    if (!term.has(Term.Trait.GENERATOR)) {
      return List.of(applyMetadata(translation.createAttribute(getOnlyName())));
    }
    return Lists.map(
        aliases.isEmpty() ? Lists.map(translation.describeTerm(scope, term), Field::name) : aliases,
        translation::createAttribute);
  }
}
