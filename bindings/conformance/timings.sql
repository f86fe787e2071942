-- 100 MB of jobs, for the timing programs.
CREATE TABLE job (id INTEGER PRIMARY KEY, technician_id INTEGER, status TEXT, note TEXT);
CREATE INDEX job_by_technician ON job (technician_id);
WITH RECURSIVE series(n) AS (SELECT 0 UNION ALL SELECT n + 1 FROM series WHERE n < 309999)
INSERT INTO job SELECT n, n % 38750, 'scheduled', hex(randomblob(140)) FROM series;
