#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include "base/error.h"
#include "ca/authority.h"
#include "ca/revoked_names.h"
#include "cli/command.h"

namespace gangway::cli {
namespace {

using ca::Authority;
using Role = net::Identity::Role;

struct Options {
  std::string directory;
  std::string role;
  std::string rack;
  std::vector<std::string> names;
  std::optional<std::string> request;
  int days = Authority::kDefaultDays;
  bool superseded = false;
  bool readmit = false;
};

const std::map<std::string, Role> kRoles = {{"host", Role::kHost},
                                            {"control", Role::kControl},
                                            {"admin", Role::kAdmin},
                                            {"viewer", Role::kViewer}};

void init(const Invocation& invocation, const Options& options) {
  Authority::create(options.directory);
  invocation.show(
      {{"authority", Path(options.directory) / "ca.pem"}},
      fmt::format(
          "Made an authority in {}. Keep ca.key and control-ca.key off the cluster's hosts.",
          options.directory));
}

void issue(const Invocation& invocation, const Options& options) {
  const Role role = kRoles.at(options.role);
  if ((role == Role::kHost) == options.rack.empty()) {
    throw Error(Error::kInvalid, "--rack is needed with --role host, and only with that");
  }
  if (options.request && options.names.size() > 1) {
    throw Error(Error::kInvalid, "--request has one holder's key, so give one name with it");
  }
  const Authority authority(options.directory);
  std::vector<std::pair<std::string, std::vector<std::string>>> holders;
  for (const std::string& argument : options.names) {
    const auto [name, list] =
        std::pair<std::string, std::string>(absl::StrSplit(argument, absl::MaxSplits('=', 1)));
    const std::vector<std::string> addresses = absl::StrSplit(list, ',', absl::SkipEmpty());
    if (role == Role::kControl && addresses.empty()) {
      throw Error(Error::kInvalid, "etcd needs a control host's address: write {}=IP", name);
    }
    Authority::check({name, role, options.rack}, addresses);
    // Anybody can make a request, and so can a host that has been taken over.
    if (options.request && !options.readmit && ca::is_revoked(options.directory, {name, role})) {
      throw Error(Error::kConflict,
                  "{0} is revoked; to admit it again, have it make a new key and add --readmit, or "
                  "give the Ansible role -e gangway_readmit={0}",
                  name);
    }
    holders.emplace_back(name, addresses);
  }
  Json issued = Json::array();
  for (const auto& [name, addresses] : holders) {
    const auto files =
        authority.issue({name, role, options.rack}, addresses, options.days, options.request);
    issued.push_back({{"name", name}, {"certificate", files.certificate}});
    if (!options.request) issued.back()["key"] = files.key;
  }
  invocation.show(issued, fmt::format("Issued {} in {}, for {} days.", issued.size(),
                                      options.directory, options.days));
}

void revoke(const Invocation& invocation, const Options& options) {
  const Authority authority(options.directory);
  // A mistyped name is refused before any other is revoked.
  for (const std::string& name : options.names) authority.serials_of(name);
  size_t count = 0;
  for (const std::string& name : options.names) {
    count += authority.revoke(
        name, options.superseded ? Authority::Which::kSuperseded : Authority::Which::kAll);
  }
  invocation.show(
      {{"revoked", count}, {"list", authority.revocation_list()}},
      fmt::format("Revoked {}. Copy {} to every host: it takes effect there within seconds.\n"
                  "If hosts trust a second authority, append its list to that copy.",
                  count, authority.revocation_list().string()));
}

}  // namespace

void add_certs_commands(CLI::App& app, Invocation& invocation) {
  const auto options = std::make_shared<Options>();
  const auto add = command_adder(invocation, options);
  CLI::App& certs = add_family(app, "certs", "Make and revoke the cluster's certificates");
  const auto add_to_certs = [&](const char* name, const char* summary, auto action) {
    CLI::App* command = add(certs, name, summary, action);
    command->add_option("DIR", options->directory, "The authority's directory")->required();
    return command;
  };

  add_to_certs("init", "Make a new authority: DIR/ca.pem, ca.key and revoked.pem", init);

  CLI::App* command =
      add_to_certs("issue", "Make DIR/NAME.pem and DIR/NAME.key for each name", issue);
  command->add_option("NAME", options->names, "NAME, or NAME=ADDRESS[,ADDRESS...]")->required();
  command->add_option("--role", options->role, "The role, which decides what the holders may do")
      ->required()
      ->check(CLI::IsMember(kRoles));
  command->add_option("--rack", options->rack, "The hosts' rack");
  command
      ->add_option("--request", options->request,
                   "Certify the key of this signing request (CSR), and make no key")
      ->type_name("FILE");
  command->add_flag("--readmit", options->readmit, "Sign the request even if NAME is revoked")
      ->needs("--request");
  command->add_option("--days", options->days, "How many days they are valid")
      ->capture_default_str()
      ->check(CLI::Range(1, 7300));
  command->footer(
      "To rotate a certificate, issue it again and copy both files over the old ones.\n\n"
      "Examples:\n"
      "  gangway certs issue pki --role host --rack r01 r01-h01 r01-h02\n"
      "  gangway certs issue pki --role host --rack r01 --request h03.csr r01-h03\n"
      "  gangway certs issue pki --role control control-1=10.0.0.1\n"
      "  gangway certs issue pki --role admin alice");

  command = add_to_certs("revoke", "Add names' certificates to DIR/revoked.pem", revoke);
  command->add_option("NAME", options->names, "Whose certificates")->required();
  command->add_flag(
      "--superseded", options->superseded,
      "Keep each name's latest certificate valid; for a machine, that of each daemon");
}

}  // namespace gangway::cli
