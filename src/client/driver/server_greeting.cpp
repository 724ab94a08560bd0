#include "client/driver/server_greeting.h"

#include "wire/rpc.h"

namespace rangefs::client {
namespace {

std::optional<MountKeyStore> mount_key_store;

NetResult<void> send_call(Stream& stream, uint32_t procedure, std::string_view arguments,
                          TimePoint deadline) {
  XdrWriter writer;
  begin_record(writer, 0, MessageType::kCall);
  writer(CallHeader{.procedure = procedure});
  writer.append_bytes(arguments);
  return stream.write_all(finish_record(writer), deadline);
}

}  // namespace

NetResult<std::string> call_procedure(Stream& stream, uint32_t procedure,
                                      std::string_view arguments, TimePoint deadline) {
  if (auto sent = send_call(stream, procedure, arguments, deadline); !sent) {
    return tl::make_unexpected(sent.error());
  }
  RecordAssembler assembler;
  std::array<char, 512> buffer{};
  while (true) {
    const NetResult<size_t> size = stream.read_some(buffer, deadline);
    if (!size) return tl::make_unexpected(size.error());
    std::string_view input{buffer.data(), *size};
    std::string_view record;
    const auto outcome = assembler.take_record(input, record);
    if (outcome == RecordAssembler::Outcome::kRecord) return std::string{record};
    if (outcome == RecordAssembler::Outcome::kTooLarge) {
      return make_net_error(EPROTO, "the peer is not an NFS server");
    }
  }
}

NetResult<void> start_mount_key_tls(Stream& stream, const MountKeys& keys, TimePoint deadline) {
  const auto reply = call_procedure(stream, kListMembersProcedure,
                                    encode_xdr(keys.own_key.get_public_key()), deadline);
  if (!reply) return tl::make_unexpected(reply.error());
  MessagePrefix prefix;
  ReplyHeader header;
  std::string_view server_key;
  // A group learns of a new mount's key, and the mount of a new group's, with a delay.
  if (!XdrReader{*reply}(prefix, header, server_key) || header.verifier.body != kStartTlsVerifier ||
      !keys.trusts_server(server_key)) {
    return make_net_error(
        EACCES, "the server has no mount key of this cluster, or does not know this mount's");
  }
  return keys.own_key.create_context(TlsRole::kClient, server_key)
      .and_then([&](const TlsContext& context) { return stream.start_tls(context, {}, deadline); });
}

namespace {

NetResult<void> authenticate_server(ServerStream& server, std::optional<TlsSettings>& tls,
                                    TimePoint deadline) {
  const auto keys = mount_key_store ? mount_key_store->load_keys() : std::nullopt;
  server.has_mount_key = keys.has_value();
  // The permissions of a Unix socket identify its server.
  const bool is_unix = server.endpoint.is_unix();
  if (is_unix && !(tls && tls->covers_unix_sockets)) return {};
  if (tls) {
    // A renewal replaces several files, so they may not fit together at this moment.
    if (auto renewed = tls->context.reload_files()) tls->context = std::move(*renewed);
    server.tls_context = tls->context;
    const std::string& name = tls->server_name.empty() ? server.endpoint.host : tls->server_name;
    return server.stream.start_rpc_tls(tls->context, is_unix ? "" : name, deadline);
  }
  if (!mount_key_store) return {};
  if (!keys) return make_net_error(EACCES, "the file of mount_key has no key");
  return start_mount_key_tls(server.stream, *keys, deadline);
}

}  // namespace

void set_mount_key_path(std::string path) {
  if (!path.empty()) mount_key_store.emplace(std::move(path));
}

NetResult<ServerStream> greet_server(const Endpoint& endpoint, UniqueFd socket,
                                     std::optional<TlsSettings>& tls, TimePoint deadline) {
  ServerStream server{endpoint, Stream{std::move(socket)}};
  const NetResult<std::string> reply = authenticate_server(server, tls, deadline).and_then([&] {
    // A rejection still shows that the server runs, whereas the kernel of a paused server accepts
    // connections too.
    return call_procedure(server.stream, kListMembersProcedure, {}, deadline);
  });
  if (!reply) {
    reset_at_close(server.stream);
    NetError error = reply.error();
    error.message = fmt::format("{}: {}", format_endpoint(endpoint), error.message);
    return tl::make_unexpected(std::move(error));
  }
  decode_member_reply(*reply, server);
  return server;
}

NetResult<void> request_primary_notice(ServerStream& server, TimePoint deadline) {
  return send_call(server.stream, kAwaitPrimaryProcedure, {}, deadline);
}

void decode_member_reply(std::string_view record, ServerStream& server) {
  XdrReader reader{record};
  MessagePrefix prefix;
  ReplyHeader header;
  MemberList list;
  const bool has_list = reader(prefix, header, list) && header.is_success();
  server.members = has_list ? std::optional{std::move(list)} : std::nullopt;
  if (!has_list || !reader(server.member_name)) server.member_name.clear();
  if (!has_list || !reader(server.has_other_root_group)) server.has_other_root_group = false;
}

void reset_at_close(const Stream& stream) {
  constexpr linger kResetOnClose{.l_onoff = 1};
  setsockopt(stream.get_descriptor(), SOL_SOCKET, SO_LINGER, &kResetOnClose, sizeof(kResetOnClose));
}

}  // namespace rangefs::client
