// baton revoke, and baton revocation: list and lift.
#include <fmt/core.h>

#include "cli/commands/commands.h"
#include "security/files.h"
#include "security/trust.h"

namespace baton::cli {
namespace {

// What the API calls the certificate in a file or a certificate directory. Anything else is taken to be such a name.
std::string revocation_name(const std::string& given) {
  std::filesystem::path path{given};
  if (is_directory(path)) path /= security::kCertificateFile;
  if (!exists(path)) return given;
  const auto certificate = security::summarize(security::read_file(path));
  if (!certificate) {
    throw Error(Exit::kBadInput, fmt::format("{} is not one of Baton's certificates; give a tls.crt", path.string()));
  }
  return revocation_names(*certificate)[1];
}

void revoke(Context& context, v1::RevokeCertificateRequest request) {
  request.set_name(revocation_name(request.name()));
  const v1::Revocation revocation = context.client().call(&Stub::RevokeCertificate, context.dated(request));
  context.print(
      {fmt::format("Revoked {}. Its connections end within seconds.\n", revocation.name()), to_json(revocation)});
}

void add_revoke(CLI::App& app, Context& context) {
  using Request = v1::RevokeCertificateRequest;
  CLI::App& command = add_command(app, "revoke", "End a certificate's connections, and refuse its new ones",
                                  {"baton revoke pki/host-host-7", "baton revoke operator:alice --reason stolen"});
  auto& request = on_run<Request>(command, [&](const Request& given) { revoke(context, given); });
  add_text(command, "CERTIFICATE", request.mutable_name(),
           "Its file or directory, or ROLE:NAME:SERIAL; or ROLE:NAME for all of that name, later ones too")
      ->required();
  add_text(command, "--reason", request.mutable_reason(), "Shown in the list of revocations");
}

void add_list(CLI::App& parent, Context& context) {
  CLI::App& command = add_command(parent, "list", "List revoked certificates", {"baton revocation list"});
  auto& limit = on_run<size_t>(command, [&](size_t limit) {
    context.show_list([&](Client& client) { return client.list_revocations(limit); }, limit);
  });
  limit = SIZE_MAX;
  add_limit(command, limit);
}

void add_lift(CLI::App& parent, Context& context) {
  CLI::App& command =
      add_command(parent, "lift", "Accept a revoked certificate again", {"baton revocation lift operator:alice"});
  auto& request = on_run<v1::ChangeRequest>(command, [&](v1::ChangeRequest given) {
    given.set_name(revocation_name(given.name()));
    const v1::Revocation lifted = context.client().call(&Stub::LiftRevocation, context.dated(given));
    context.print({fmt::format("Lifted the revocation of {}.\n", lifted.name()), to_json(lifted)});
  });
  add_text(command, "CERTIFICATE", request.mutable_name(), "As it was revoked")->required();
}

}  // namespace

void add_revocation_commands(CLI::App& app, Context& context) {
  add_revoke(app, context);
  CLI::App& revocation = add_command(app, "revocation", "List and lift revocations", {"baton revocation list"});
  revocation.require_subcommand(1);
  add_list(revocation, context);
  add_lift(revocation, context);
}

}  // namespace baton::cli
