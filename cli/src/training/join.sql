SELECT a.kind, extract(MONTH FROM b.created_on) AS created_month, count(*), sum(a.amount * (1 - b.amount)),
       avg(b.measure), max(a.id), count(DISTINCT b.label), sum(CASE WHEN a.id > b.id THEN 1 ELSE 0 END)
FROM facts a LEFT JOIN facts b ON a.parent_id = b.id * 4099
WHERE a.kind IN ('kind 1', 'kind 2') AND a.created_on >= DATE '2020-03-01'
  AND EXISTS (SELECT 1 FROM facts c WHERE c.parent_id = a.parent_id AND c.label LIKE '%7%')
GROUP BY ROLLUP (a.kind, extract(MONTH FROM b.created_on))
ORDER BY 1, 2
