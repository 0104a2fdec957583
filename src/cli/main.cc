#include <csignal>

#include "base/error.h"
#include "base/names.h"
#include "cli/command.h"

int main(int argc, char** argv) {
  using namespace gangway;
  std::signal(SIGPIPE, SIG_IGN);

  cli::Invocation invocation;
  CLI::App app("Gangway empties racks of running virtual machines for maintenance.", "gangway");
  app.require_subcommand(1)->fallthrough();
  app.set_version_flag("--version", "gangway " GANGWAY_VERSION);
  app.add_option("--config", invocation.config, "Where the cluster is, and who you are")
      ->envname("GANGWAY_CONFIG")
      ->type_name("FILE");
  app.add_option("--timeout", invocation.timeout, "How long to look for a coordinator")
      ->capture_default_str()
      ->type_name("TIME");
  app.add_flag("--json", invocation.json, "Print JSON");
  cli::add_drain_commands(app, invocation);
  cli::add_status_commands(app, invocation);
  cli::add_place_commands(app, invocation);
  cli::add_vm_commands(app, invocation);
  cli::add_certs_commands(app, invocation);
  app.footer(  // last, or the subcommands would inherit it
      "A maintenance window:\n"
      "  gangway drain r07 --dry-run   what would happen, and how long it would take\n"
      "  gangway drain r07             returns when r07 may be switched off\n"
      "  gangway uncordon r07          afterwards\n\n"
      "`gangway COMMAND --help` says more.");

  try {
    app.parse(argc, argv);
    return invocation.status;
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? cli::kSuccess : cli::kBadInput;
  } catch (const Error& error) {
    fmt::print(stderr, "gangway: {}\n", printable(error.what()));
    const bool bad_input = error.kind() == Error::kInvalid || error.kind() == Error::kNotFound;
    return bad_input ? cli::kBadInput : cli::kError;
  } catch (const std::exception& error) {
    fmt::print(stderr, "gangway: {}\n", error.what());
    return cli::kError;
  }
}
