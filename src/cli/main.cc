#include <csignal>

#include "base/error.h"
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
  app.add_flag("--json", invocation.json, "Print JSON");
  cli::add_certs_commands(app, invocation);

  try {
    app.parse(argc, argv);
    return invocation.status;
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? cli::kSuccess : cli::kBadInput;
  } catch (const Error& error) {
    fmt::print(stderr, "gangway: {}\n", error.what());
    const bool bad_input = error.kind() == Error::kInvalid || error.kind() == Error::kNotFound;
    return bad_input ? cli::kBadInput : cli::kError;
  } catch (const std::exception& error) {
    fmt::print(stderr, "gangway: {}\n", error.what());
    return cli::kError;
  }
}
