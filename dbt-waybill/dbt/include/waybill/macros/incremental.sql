{% materialization incremental, adapter='waybill' %}
  {% set strategy = config.get('incremental_strategy') or 'append' %}
  {% do waybill_refuse_if(strategy not in ['append', 'insert_overwrite', 'merge'], 'the incremental strategy ' ~ strategy) %}
  {% if adapter.is_committed_by_retried_command(builtins) %}
    {{ return(waybill_finish_model('table', none)) }}
  {% endif %}
  {% set existing = waybill_begin_node() %}
  {% set is_rebuilt = existing is none or existing.is_view or should_full_refresh() %}
  {% if not is_rebuilt and strategy == 'insert_overwrite' %}
    {% do adapter.check_partitioning(existing, waybill_get_list('partition_by')) %}
  {% endif %}
  {% do waybill_run_pre_hooks() %}
  {% if is_rebuilt %}
    {{ return(waybill_finish_model('table', create_table_as(false, this, waybill_apply_contract(sql)))) }}
  {% endif %}

  {% set source = '(\n' ~ waybill_apply_contract(sql) ~ '\n)' %}
  {% set columns = waybill_apply_schema_change(existing, waybill_describe(source)) %}
  {% set statement_text %}
    {% if strategy == 'merge' %}
      {{ waybill_get_merge_sql(existing, source, columns) }}
    {% else %}
      insert {{ 'into' if strategy == 'append' else 'overwrite' }} {{ this.render() }} by name
      select {{ columns | map(attribute='quoted') | join(', ') }} from {{ source }} as model
    {% endif %}
  {% endset %}
  {{ return(waybill_finish_model('table', statement_text)) }}
{% endmaterialization %}

{% macro waybill_get_merge_sql(table, source, columns) %}
  {% set merge = namespace(text=get_merge_sql(
    this.render(), source, config.get('unique_key'), columns, config.get('incremental_predicates') or config.get('predicates'))) %}
  {# The empty string in a key must match the NULL that the table stored for it. #}
  {% set names = adapter.list_columns_without_empty_strings(table) %}
  {% for key in waybill_get_list('unique_key') if key | trim('`') | lower in names %}
    {% set comparison = 'DBT_INTERNAL_SOURCE.' ~ key ~ ' = ' %}
    {% set merge.text = merge.text | replace(comparison ~ 'DBT_INTERNAL_DEST.' ~ key, comparison ~ 'coalesce(DBT_INTERNAL_DEST.' ~ key ~ ", '')") %}
  {% endfor %}
  {{ return(merge.text) }}
{% endmacro %}

{# Applies on_schema_change to the table, and returns the columns to write. #}
{% macro waybill_apply_schema_change(table, model_columns) %}
  {% set table_columns = adapter.get_columns_in_relation(table) %}
  {% set typed_columns = model_columns | rejectattr('dtype', 'eq', 'void') | list %}
  {% set added_columns = diff_columns(model_columns, table_columns) %}
  {% if config.get('on_schema_change') == 'append_new_columns' %}
    {% do create_columns(table, added_columns) %}
    {{ return(model_columns) }}
  {% elif config.get('on_schema_change') == 'sync_all_columns' %}
    {# A type that cannot change fails the model before a column is dropped. #}
    {% for change in diff_column_data_types(typed_columns, table_columns) %}
      {% do alter_column_type(table, change.column_name, change.new_type) %}
    {% endfor %}
    {% do alter_relation_add_remove_columns(table, added_columns, diff_columns(table_columns, model_columns)) %}
    {{ return(model_columns) }}
  {% elif config.get('on_schema_change') == 'fail'
      and (added_columns or diff_columns(table_columns, model_columns) or diff_column_data_types(typed_columns, table_columns)) %}
    {% do exceptions.raise_compiler_error('The columns of the model differ from those of ' ~ table ~ ', and on_schema_change is fail') %}
  {% endif %}
  {{ return(table_columns) }}
{% endmacro %}
