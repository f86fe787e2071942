-- 20,000 jobs on about 1,500 pages. Technician N has the jobs N, N + 2500, N + 5000 and so on.
CREATE TABLE job (id INTEGER PRIMARY KEY, technician_id INTEGER, status TEXT, note TEXT);
CREATE INDEX job_by_technician ON job (technician_id);
WITH RECURSIVE series(n) AS (SELECT 0 UNION ALL SELECT n + 1 FROM series WHERE n < 19999)
INSERT INTO job SELECT n, n % 2500, 'scheduled', hex(randomblob(140)) FROM series;
