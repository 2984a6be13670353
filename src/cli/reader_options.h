// The options of every command that talks to running hubs.
#pragma once

#include "admin/reader_arguments.h"
#include "cli/command_line.h"

namespace headwater {

inline void AddAccessOptions(const Command& command, ReaderArguments& arguments) {
  command
      .Add("--credentials", &arguments.credential,
           "The default is the strongest in DIR/credentials")
      .ShowAs("FILE");
  command.AddTimeout(arguments.timeout_s);
}

// Returns --region.
inline Option AddReaderOptions(const Command& command, ReaderArguments& arguments) {
  command.AddFolder(arguments.dir);
  const Option only = command.Add("--region", &arguments.region, "Ask only this region's hub");
  AddAccessOptions(command, arguments);
  return only;
}

inline void AddSourceOptions(const Command& command, SourceArguments& arguments) {
  AddReaderOptions(command, arguments);
  command.Add("--version", &arguments.version, "A kept or recent version, in place of the newest")
      .ShowAs("N");
  command.Add("--allow-old", &arguments.allow_old,
              "Take what a hub has, also if it is behind or cut off");
}

}  // namespace headwater
