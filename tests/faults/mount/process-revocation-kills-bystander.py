#!/usr/bin/env python3
"""After `admin revoke --pid`, another process that maps the file on that mount gets SIGBUS.

With --control the lock holder is killed instead.
"""

from harness import IS_CONTROL, Deployment, Worker, run_scenario, write_file


def read_mapping_after_revocation():
    with Deployment(shared_mappings=True) as deployment:
        mount = deployment.start_mount("first")
        write_file(mount / "ledger", b"old".ljust(4096))
        holder, bystander = Worker(deployment), Worker(deployment)
        for worker in (holder, bystander):
            worker.check_code(f"file = os.open({mount / 'ledger'!r}, os.O_RDWR)")
            worker.check_code("mapping = mmap.mmap(file, 4096)")
        bystander.check_code("import resource; resource.setrlimit(resource.RLIMIT_CORE, (0, 0))")
        holder.check_code("set_lock(file, fcntl.F_WRLCK)")
        if IS_CONTROL:
            holder.process.kill()
            holder.process.wait()
        else:
            client_id = deployment.find_client_id(mount)
            pid = str(holder.process.pid)
            deployment.run_admin("revoke", client_id, "--pid", pid).check_returncode()
        return "b'old'", bystander.run_code("mapping[:3]")


run_scenario(read_mapping_after_revocation)
