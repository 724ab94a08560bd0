"""ACLs and extended attributes through the Python package, and so through the C API."""

import errno
import os

import pytest


def get_error_number(call, *arguments, **options):
    with pytest.raises(OSError) as raised:
        call(*arguments, **options)
    return raised.value.errno


def test_a_default_acl_replaces_the_umask(client, other_client):
    client.make_directory("books")
    assert client.get_acl("books") == ""
    client.set_acl("books", "u::rwx,g::r-x,g:500:rwx,o::-", default=True)
    previous_umask = os.umask(0o077)
    try:
        client.open("books/ledger", "x+").close()
        client.open("plain", "x+").close()
    finally:
        os.umask(previous_umask)
    expected = "user::rw-,group::r-x,group:500:rwx,mask::rw-,other::---"
    assert other_client.get_acl("books/ledger") == expected
    assert other_client.get_attributes("plain").mode & 0o777 == 0o600
    client.set_acl("books/ledger", "")
    assert other_client.get_acl("books/ledger") == ""


def test_a_malformed_acl_gets_a_clear_error(client):
    client.open("ledger", "x+").close()
    with pytest.raises(OSError, match="u:kim:r.*NUMERIC_ID"):
        client.set_acl("ledger", "u::rw,u:kim:r,g::-,o::-")
    long_acl = "u::rw,g::-,o::-" + "".join(f",u:{user_id}:r" for user_id in range(500))
    assert get_error_number(client.set_acl, "ledger", long_acl) == errno.E2BIG
    valid_acl = "u::r,g::-,o::-"
    assert get_error_number(client.set_acl, "ledger", valid_acl, default=True) == errno.EINVAL


def test_extended_attributes_hold_any_bytes(client, other_client):
    client.open("ledger", "x+").close()
    client.set_extended_attribute("ledger", "user.hash", b"\0\xff", must_exist=False)
    client.set_extended_attribute("ledger", "user.empty", b"")
    assert other_client.list_extended_attributes("ledger") == ["user.empty", "user.hash"]
    assert other_client.get_extended_attribute("ledger", "user.hash") == b"\0\xff"
    client.remove_extended_attribute("ledger", "user.hash")
    assert get_error_number(client.get_extended_attribute, "ledger", "user.hash") == errno.ENODATA
    for name, value, must_exist, expected_error in [
        ("user.empty", b"", False, errno.EEXIST),
        ("user.hash", b"", True, errno.ENODATA),
        ("trusted.hash", b"", None, errno.EOPNOTSUPP),
        ("user.", b"", None, errno.EINVAL),
        ("user." + "n" * 251, b"", None, errno.ERANGE),
        ("user.hash", bytes(65536), None, errno.ENOSPC),
        ("user.hash", bytes(65537), None, errno.E2BIG),
    ]:
        arguments = (client.set_extended_attribute, "ledger", name, value)
        assert get_error_number(*arguments, must_exist=must_exist) == expected_error
