"""Input: a device queues an INSERT. A migration drops a column that the INSERT leaves to its default of 0.
Expected (W12): the write commits, as it does if the default is NULL (control).
Fault: it is refused, and commits only after "mine".
"""

from support import Cluster, check_result, exit_with_status

cluster = Cluster("--shards", 1)
for name, default in (("control: NULL", "NULL"), ("a number", "0")):
    volume = cluster.create_volume(f"CREATE TABLE note(body, legacy DEFAULT {default})")
    device = cluster.open_resident_replica(volume)
    device.queue_script("INSERT INTO note(body) VALUES ('seal')")
    cluster.open_replica(volume).execute("ALTER TABLE note DROP legacy")
    states = [write.state for write in device.sync().conflicts]
    check_result(name, not states, states)
exit_with_status()
