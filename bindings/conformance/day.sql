-- The database of day.json. Technician N has the jobs N, N + 500, N + 1000 and so on, 8 in all.
CREATE TABLE job (
    id INTEGER PRIMARY KEY,
    technician_id INTEGER NOT NULL,
    status TEXT NOT NULL,
    priority INTEGER NOT NULL,
    hours INTEGER NOT NULL,
    address TEXT NOT NULL
);
CREATE TABLE note (id INTEGER PRIMARY KEY, job_id INTEGER NOT NULL REFERENCES job, body TEXT NOT NULL);
CREATE TABLE part (
    id INTEGER PRIMARY KEY,
    job_id INTEGER NOT NULL REFERENCES job,
    name TEXT NOT NULL,
    quantity INTEGER NOT NULL CHECK (quantity > 0)
);
CREATE TABLE photo (id INTEGER PRIMARY KEY, note_id INTEGER NOT NULL REFERENCES note, image BLOB NOT NULL);

WITH RECURSIVE series(n) AS (SELECT 0 UNION ALL SELECT n + 1 FROM series WHERE n < 3999)
INSERT INTO job SELECT n, n % 500, 'scheduled', 1, 0, hex(randomblob(60)) FROM series;
INSERT INTO note (job_id, body) SELECT id, hex(randomblob(60)) FROM job WHERE technician_id <> 7;
INSERT INTO part (job_id, name, quantity) SELECT id, 'filter', 1 FROM job WHERE technician_id <> 7;
INSERT INTO photo (note_id, image) SELECT id, randomblob(600) FROM note WHERE id % 10 = 0;

CREATE INDEX job_by_technician ON job (technician_id);
CREATE INDEX job_by_status ON job (status);
CREATE INDEX note_by_job ON note (job_id);
CREATE INDEX part_by_job ON part (job_id);
CREATE INDEX photo_by_note ON photo (note_id);
