package dev.waybill.connect.relation;

import dev.waybill.connect.session.Messages;
import dev.waybill.connect.session.Session;
import dev.waybill.connect.session.SessionRecord;
import dev.waybill.connect.session.ViewRecord;
import dev.waybill.connect.type.Refusals;
import dev.waybill.sql.frontend.parser.Syntax;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.apache.spark.connect.proto.Relation;

/** Expands the temporary views of a session. */
public final class ViewResolver {
  private final Translation translation;
  private final Session session;
  private final Map<String, ViewRecord> recordsById = new HashMap<>();
  private final Map<String, Relation> namedPlans = new HashMap<>();
  private final Map<String, String> referencedIds = new HashMap<>();
  private final Set<String> activeIds = new HashSet<>();
  private final List<String> expandedIds = new ArrayList<>();
  private Map<String, String> visibleIds;

  ViewResolver(Translation translation) {
    this.translation = translation;
    session = translation.getRunner().getSession();
    visibleIds = session.getRecord().getViewIdsMap();
  }

  /** Returns the key of a view in {@link SessionRecord#getViewIdsMap}. */
  public static String getKey(List<String> nameParts) {
    return Syntax.foldCase(String.join(".", nameParts));
  }

  /** Returns the views that the request itself has named, which a view of it must keep reading. */
  public Map<String, String> getReferencedIds() {
    return referencedIds;
  }

  /** Returns the id of each view that has been expanded so far, at any depth. */
  List<String> getExpandedIds() {
    return expandedIds;
  }

  /** Makes the caches that are being translated depend on the object {@code objectId}. */
  void addDependency(String objectId) {
    expandedIds.add(objectId);
  }

  public boolean isView(List<String> nameParts) {
    return visibleIds.containsKey(getKey(nameParts));
  }

  /**
   * Adds a DataFrame that {@code spark.sql} received as a keyword argument, under its generated
   * name.
   */
  void addNamedPlan(String name, Relation plan) {
    namedPlans.put(getKey(List.of(name)), plan);
  }

  Optional<Frame> findView(List<String> nameParts) {
    String key = getKey(nameParts);
    Relation namedPlan = namedPlans.get(key);
    if (namedPlan != null) {
      return Optional.of(translation.translateNested(namedPlan, null));
    }
    String viewId = visibleIds.get(key);
    if (viewId == null) {
      return Optional.empty();
    } else if (activeIds.isEmpty()) {
      referencedIds.put(key, viewId);
    }
    if (!activeIds.add(viewId)) {
      throw Refusals.createInvalid(
          "RECURSIVE_VIEW", "The view %s references itself".formatted(key));
    }
    ViewRecord view =
        recordsById.computeIfAbsent(
            viewId, _ -> Messages.parseMessage(ViewRecord.parser(), session.readObject(viewId)));
    expandedIds.add(viewId);
    Map<String, String> outerIds = visibleIds;
    visibleIds =
        view.getResolvesCurrentViews() ? session.getRecord().getViewIdsMap() : view.getViewIdsMap();
    try {
      return Optional.of(translation.translateNested(view.getRelation(), null));
    } finally {
      visibleIds = outerIds;
      activeIds.remove(viewId);
    }
  }
}
