WITH dimension AS (SELECT id, kind, created_on FROM facts WHERE id < 900),
totals AS (SELECT parent_id, count(*) AS row_count, sum(small_key) AS key_sum, sum(amount) AS amount,
                  min(created_on) AS first_date FROM facts WHERE parent_id IS NOT NULL GROUP BY parent_id)
SELECT d.kind, f.label, sum(t.row_count), sum(t.key_sum), sum(coalesce(t.amount, 0)), sum(f.measure),
       max(t.first_date)
FROM facts f JOIN dimension d ON d.id = f.small_key JOIN totals t ON t.parent_id = f.parent_id
WHERE NOT EXISTS (SELECT 1 FROM facts g WHERE g.parent_id = f.id * 4099 AND g.kind = 'kind 3')
GROUP BY d.kind, f.label
