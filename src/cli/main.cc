namespace gangway::cli {
int run_command_line(int argc, char** argv);  // in command.cc
}

int main(int argc, char** argv) { return gangway::cli::run_command_line(argc, argv); }
