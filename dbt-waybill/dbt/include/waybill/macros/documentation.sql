{# Stores the descriptions that differ from the table's comments. A view has no comments. #}
{% macro waybill__persist_docs(relation, model, for_relation, for_columns) %}
  {% set has_description = for_relation and config.persist_relation_docs() and model.description %}
  {% set has_columns = for_columns and config.persist_column_docs() and model.columns %}
  {% if not relation.is_view and (has_description or has_columns) %}
    {% set stored = adapter.read_comments(relation) %}
    {% if has_description and stored.table != model.description %}
      {% do adapter.execute('comment on table ' ~ relation.render() ~ ' is ' ~ adapter.format_string(model.description)) %}
    {% endif %}
    {% set changes = [] %}
    {% for name, column in model.columns.items()
        if has_columns and stored.columns.get(name | lower, column.description) != column.description %}
      {% do changes.append(adapter.quote(name) ~ ' comment ' ~ adapter.format_string(column.description)) %}
    {% endfor %}
    {% if changes %}{% do adapter.execute('alter table ' ~ relation.render() ~ ' alter column ' ~ changes | join(', ')) %}{% endif %}
  {% endif %}
{% endmacro %}

{# Checks the columns of an enforced contract. The result has their order, and fails on a row that violates a constraint. #}
{% macro waybill_apply_contract(sql) %}
  {% if not (config.get('contract') and config.get('contract').enforced) %}{{ return(sql) }}{% endif %}
  {% do get_assert_columns_equivalent(sql) %}
  {% set names, conditions = [], [] %}
  {% for column in model.columns.values() %}
    {% do names.append(adapter.quote(column.name)) %}
    {% do conditions.extend(waybill_list_conditions(column.constraints, [column.name])) %}
  {% endfor %}
  {% do conditions.extend(waybill_list_conditions(model.constraints, [])) %}
  {% set query %}
    select {{ names | join(', ') }} from ({{ '\n' ~ sql ~ '\n' }}) as contracted
    {% for condition in conditions %}
      {{ 'where' if loop.first else 'and' }} if(not ({{ condition }}), raise_error({{ adapter.format_string('A row violates ' ~ condition) }}), true)
    {% endfor %}
  {% endset %}
  {{ return(query) }}
{% endmacro %}

{% macro waybill_list_conditions(constraints, column_names) %}
  {% set conditions = [] %}
  {% for constraint in constraints or [] %}
    {% if constraint.type == 'check' %}
      {% do conditions.append(constraint.expression) %}
    {% elif constraint.type in ['not_null', 'primary_key'] %}
      {% for name in constraint.get('columns') or column_names %}{% do conditions.append(adapter.quote(name) ~ ' is not null') %}{% endfor %}
    {% endif %}
    {% if constraint.type not in ['check', 'not_null'] and constraint.get('warn_unenforced', true) %}
      {% do exceptions.warn('dbt-waybill does not enforce the constraint ' ~ constraint.type ~ ' of ' ~ model.name) %}
    {% endif %}
  {% endfor %}
  {{ return(conditions) }}
{% endmacro %}
