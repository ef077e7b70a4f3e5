SELECT * FROM a
SELECT 1, - -2, 0x1F, X'1F', 'it''s ''''', '\', 1e3, .5, 1_000, true
SELECT 0x1F, 'a\''b', '''', "key", [key], `key` FROM a /* -- */ WHERE offset = 0 -- /*
SELECT 7 FROM a
SELECT DISTINCT 7 FROM a
SELECT count(*) FROM a
SELECT count(*), sum(offset), avg(offset), total(offset), min(key), max(key) FROM a WHERE offset > 1000
SELECT count(*) FROM a WHERE key = 'none' GROUP BY 'x'
SELECT 'x' FROM a GROUP BY 1
SELECT partition, offset, timestamp FROM a WHERE offset % 7 = 0 ORDER BY partition, offset
SELECT json_extract(value, '$.lane') AS lane, avg(json_extract(value, '$.weight')) FROM a GROUP BY lane
SELECT value ->> 'lane', count(value ->> 'weight'), 1 + sum(2 * value ->> 'weight') FROM a GROUP BY 1
SELECT value -> 'tags' ->> 0, headers ->> 'h' FROM a WHERE value ->> '$.weight' > 3 AND key LIKE 'k1%'
SELECT key, count(*) AS n FROM a GROUP BY key HAVING n > 8 AND max(offset) > 3 ORDER BY n DESC, key LIMIT 4
SELECT count(DISTINCT key), sum(DISTINCT offset % 5), count(*) FROM a GROUP BY partition
SELECT count(DISTINCT key), max(offset) FROM a
SELECT count(*) FILTER (WHERE key IS NULL), avg(offset) FILTER (WHERE partition = 1) FROM a
SELECT key, value, max(timestamp) FROM a GROUP BY key
SELECT value, min(timestamp) FROM a
SELECT offset % 3 AS offset, count(*) FROM a GROUP BY offset
SELECT offset % 3 AS offset, max(timestamp) FROM a GROUP BY offset
SELECT -timestamp AS timestamp FROM a ORDER BY timestamp LIMIT 3
SELECT -timestamp AS timestamp FROM a ORDER BY timestamp + 0 LIMIT 3
SELECT offset % 4 AS r, count(*), max(offset) FROM a WHERE r > 1 GROUP BY r
SELECT timestamp AS t FROM a WHERE t > 50 ORDER BY t LIMIT 2
SELECT key FROM a ORDER BY timestamp DESC LIMIT 5 OFFSET 7
SELECT key, timestamp FROM a ORDER BY 1 NULLS LAST, 2 LIMIT 2, 3
SELECT timestamp FROM a ORDER BY 1 LIMIT -1
SELECT DISTINCT key FROM a ORDER BY key DESC LIMIT 3
SELECT DISTINCT count(*) FROM a GROUP BY key
SELECT max(offset, 5), min(partition, 1), substr(key, 2), substring(key, 1, 1), trim(key, 'k'), ifnull(key, '') FROM a
SELECT strftime('%H:%M', timestamp, 'unixepoch'), date(max(timestamp), 'unixepoch') FROM a GROUP BY 1
SELECT partition || ':' || count(*), partition + 1 || count(*), count(*) || partition * 2 FROM a GROUP BY partition
SELECT 2 * partition || count(*), count(*) | partition & 1 FROM a GROUP BY partition
SELECT partition FROM a GROUP BY partition HAVING partition = '1'
SELECT CAST(value ->> 'weight' AS TEXT) AS w FROM a GROUP BY w HAVING w = 3
SELECT CASE WHEN avg(offset) > partition THEN partition ELSE -1 END, round(avg(offset) * 2, 1) FROM a GROUP BY partition
SELECT (partition, 1) < (count(*), 2) FROM a GROUP BY partition
SELECT group_concat(offset, '' ORDER BY timestamp) FROM a WHERE key = 'k2'
SELECT json_group_array(json_object('t', timestamp) ORDER BY timestamp) FROM a WHERE offset < 2
SELECT json_object('lane', value -> 'lane', 'n', count(*)) FROM a GROUP BY value -> 'lane'
SELECT count(*) FROM a GROUP BY iif(partition, key, upper(key)) COLLATE NOCASE
SELECT timestamp, sum(offset) OVER (PARTITION BY key ORDER BY timestamp) FROM a ORDER BY 1 DESC LIMIT 5
SELECT timestamp, lag(key) OVER w FROM a WINDOW w AS (PARTITION BY partition ORDER BY offset) ORDER BY 1
SELECT key, 1.0 * count(*) / sum(count(*)) OVER () FROM a GROUP BY key
SELECT DISTINCT count(*) OVER (PARTITION BY key) FROM a
SELECT 'a', count(*) FROM a UNION ALL SELECT 'b', sum(offset) FROM b ORDER BY 1 DESC LIMIT 1
SELECT key, value FROM a EXCEPT SELECT key, value FROM b
SELECT a.key, count(*) FROM a JOIN b USING (key) WHERE a.partition = 0 AND b.offset < 9 AND a.offset > b.offset GROUP BY 1
SELECT x.offset FROM a x LEFT JOIN b y ON x.key = y.key AND y.offset = 1 WHERE y.offset IS NULL AND x.partition = 0
SELECT count(*) FROM a NATURAL JOIN b
SELECT count(*) FROM (a JOIN b ON a.timestamp = b.timestamp), a AS c WHERE c.offset = 0
SELECT tag.value, count(*) FROM a, json_each(a.value, '$.tags') AS tag WHERE a.offset < 4 GROUP BY 1
SELECT count(*) FROM a WHERE key IN (SELECT key FROM b WHERE offset = 3) AND partition = 1
SELECT timestamp, (SELECT count(*) FROM b WHERE b.key = a.key AND offset < a.offset) FROM a WHERE offset < 9
SELECT (SELECT sum(b.offset + a.offset) FROM b), (SELECT timestamp FROM b WHERE b.key = a.key ORDER BY 1 LIMIT 1) FROM a ORDER BY timestamp
SELECT count(*) FROM a WHERE NOT EXISTS (SELECT 1 FROM b WHERE b.value = a.value)
WITH b AS (SELECT key, count(*) AS n FROM a GROUP BY key) SELECT max(n), count(*) FROM b
SELECT (WITH b AS (SELECT 1 AS offset) SELECT sum(offset) FROM b), (SELECT sum(offset) FROM b)
SELECT s.key FROM (SELECT "a".* FROM "a" WHERE A.Offset = 2) AS s
SELECT count(*) FROM a WHERE partition = 1 OR offset = 1 AND timestamp < 12
SELECT count(*) FROM a WHERE offset > 2.5 AND offset < '9' AND partition NOT IN (1) AND key <> 'k1'
SELECT count(*) FROM a WHERE 1 = 2 < offset
SELECT count(*) FROM a WHERE partition = 0 AND key IS NOT DISTINCT FROM 'k1' OR offset = 3
SELECT count(*) FROM a WHERE partition = 0 AND key IS 'k1' OR key IS NOT 'k2' AND offset == 3
SELECT count(*) FROM a WHERE key GLOB 'k1*' AND NOT key GLOB '*2'
SELECT count(*) FROM a WHERE key NOTNULL AND offset IN ()
SELECT instr(value, 'L1'), instr(offset, 1), instr(x'0102', x'02'), replace(key, 'k', offset), replace(offset, '', 1), typeof(replace(1.5, '', 1)) FROM a
SELECT ltrim(key, 'k1'), rtrim(value, ']}'), trim(offset, 1), unhex('41-42', '-'), instr(key, NULL) FROM a WHERE key LIKE 'K1%' OR value GLOB '*L2*'
SELECT json_array(json_patch(value, '{"lane":null}')), json(jsonb_patch(value, '{"n":1}')) FROM a WHERE key NOT LIKE 'k!_%' ESCAPE '!'
SELECT partition, sum(offset ORDER BY key), count(), max(key) FILTER (WHERE value ->> 'weight' > 3), sum(1) FROM a GROUP BY 1
SELECT "count(*)" FROM (SELECT count(*) FROM a)
SELECT * FROM (SELECT key, count(*), max(offset) FROM a GROUP BY key) WHERE "COUNT(*)" > 2 AND [max(offset)] > 1
WITH x AS (SELECT value->>'lane', offset+1 FROM a UNION SELECT key, 0 FROM b) SELECT "value->>'lane'", sum(`offset+1`) FROM x GROUP BY 1
SELECT * FROM (SELECT upper(key), count(*) FROM a GROUP BY 1) JOIN (SELECT upper(key), max(offset) FROM b GROUP BY 1) USING ("upper(key)")
SELECT (SELECT count(*) FROM b WHERE offset < "count(*)") FROM (SELECT count(*) FROM a GROUP BY key)
SELECT "key = 'k 1'" FROM (SELECT key = 'k1', key = 'k 1' FROM a)
WITH x AS MATERIALIZED (SELECT * FROM a ORDER BY timestamp LIMIT 5), y AS NOT MATERIALIZED (SELECT key FROM b) SELECT count(*) FROM x JOIN y USING (key)
SELECT "key != 'é'", "offset == 0x1", "key NOTNULL" FROM (SELECT DISTINCT key != 'é', offset == 0x1, key NOTNULL FROM a)
SELECT "offset+1", "offset + 1", "offset /* c */ * 2" FROM (SELECT offset + 1, *, offset+1, offset /* c */ * 2 FROM a)
SELECT """key"" IS DISTINCT FROM 'k1'", "1+1" FROM (SELECT ALL "key" IS DISTINCT FROM 'k1', offset AS o, (SELECT 2), 1+1 FROM a)
