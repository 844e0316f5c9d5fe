package dev.waybill.storage.table;

/**
 * One version of a file of a table.
 *
 * @param path the path relative to the table's URI, which is empty if the table is one file
 * @param schemaId the index of the file's schema among the distinct schemas of the table
 */
public record DataFile(String path, long size, String version, long rowCount, int schemaId) {}
