"""What earlier releases stored. create_fixtures.py describes each fixture."""
import subprocess
from pathlib import Path

DIRECTORY = Path(__file__).resolve().parent / "fixtures"
RELEASES = ("0.1.0", "0.2.0", "0.3.0", "0.4.0", "0.5.0")
KERNEL_CLIENT_OWNER = b"Linux NFSv4.2 desktop"
KERNEL_CLIENT_VERIFIER = b"boot-one"
KERNEL_CLIENT_UID = 1000


def get_archive_path(release, name):
    return DIRECTORY / release / f"{name}.tar.xz"


def extract_fixture(release, name, directory):
    """Extracts the fixture into `directory`, which it creates if necessary, and returns that."""
    Path(directory).mkdir(parents=True, exist_ok=True)
    options = ["--no-same-owner", "--no-overwrite-dir", "--touch", "--directory", directory]
    archive_path = get_archive_path(release, name)
    subprocess.run(["tar", "--extract", *options, "--file", archive_path], check=True)
    return str(directory)


def read_store_files(data_directory):
    """Returns the contents of each nonempty file of the store, by path."""
    paths = (path for path in Path(data_directory).rglob("*") if path.is_file())
    return {
        path: path.read_bytes()
        for path in paths
        if path.stat().st_size > 0 and not path.name.startswith(("audit.log", "reserve"))
    }


def extract_store(release, name, directory, subdirectory=""):
    """Like `extract_fixture`, for a single server's data directory in `subdirectory` of it."""
    data_directory = Path(extract_fixture(release, name, directory), subdirectory)
    # Before 0.3.0, nothing shows that a directory was not a member's. This is the confirmation.
    (data_directory / "replica-group.checked").touch()
    return str(data_directory)
