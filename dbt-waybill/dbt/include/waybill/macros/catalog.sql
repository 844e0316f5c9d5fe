{% macro waybill__list_schemas(database) %}
  {{ return(run_query("select schema_name from information_schema.schemata union values ('default'), ('public')")) }}
{% endmacro %}

{% macro waybill__check_schema_exists(information_schema, schema) %}
  {{ return(run_query("select count(*) from information_schema.schemata where schema_name = '" ~ adapter.resolve_schema_name(schema) ~ "'")) }}
{% endmacro %}

{% macro waybill__list_relations_without_caching(schema_relation) %}
  {% if schema_relation.database != target.database %}
    {% set rows = [] %}
    {% for row in run_query('show tables in ' ~ schema_relation.render()) %}
      {% do rows.append([schema_relation.database, row[1], schema_relation.schema | lower, 'table']) %}
    {% endfor %}
    {{ return(rows) }}
  {% endif %}
  {% set query %}
    select table_catalog, table_name, '{{ schema_relation.schema | lower }}', if(table_type = 'VIEW', 'view', 'table')
    from information_schema.tables where lower(table_schema) = '{{ adapter.resolve_schema_name(schema_relation.schema) }}'
  {% endset %}
  {{ return(run_query(query)) }}
{% endmacro %}

{% macro waybill__get_columns_in_relation(relation) %}
  {{ return(waybill_describe(relation.render())) }}
{% endmacro %}

{% macro waybill_describe(name_or_query) %}
  {% set columns = [] %}
  {% for row in run_query('describe ' ~ name_or_query) %}
    {% do columns.append(api.Column(row[0], row[1])) %}
  {% endfor %}
  {{ return(columns) }}
{% endmacro %}

{% macro waybill__get_catalog(information_schema, schemas) %}
  {% set query %}
    select table_catalog as table_database, requested_schema as table_schema, table_name, table_type, table_comment,
      column_name, ordinal_position as column_index, data_type as column_type, comment as column_comment, '' as table_owner
    from information_schema.tables join information_schema.columns using (table_catalog, table_schema, table_name)
    join (values {% for schema in schemas %}('{{ schema }}', '{{ adapter.resolve_schema_name(schema) }}'){{ ', ' if not loop.last }}{% endfor %})
      as requested(requested_schema, resolved_schema) on lower(table_schema) = resolved_schema
    where table_catalog = '{{ information_schema.database }}'
  {% endset %}
  {{ return(run_query(query)) }}
{% endmacro %}
