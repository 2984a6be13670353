// Runs the program rclone, which speaks S3 for us.
#pragma once

#include <string>
#include <vector>

#include "backup/shelf.h"

namespace headwater {

// Each call runs one process to its end. An error has the last thing that rclone said, and is
// kNotFound if that was about a missing bucket.
class Rclone {
  class Process;

 public:
  using Words = std::vector<std::string>;

  // A process that reads what it is sent. It is killed unless Finish is called.
  class Input {
   public:
    explicit Input(const Rclone& rclone);
    Input(const Input&) = delete;
    Input& operator=(const Input&) = delete;
    ~Input();

    Status Start(const Words& words);
    Status Send(ByteView bytes);
    Status Finish();

   private:
    std::unique_ptr<Process> process_;
  };

  // `settings` are NAME=VALUE. They are the only variables of rclone or AWS that the process gets,
  // so it looks nowhere else for keys. Unlike a command line, they are hidden from other users.
  explicit Rclone(Words settings);

  [[nodiscard]] Status Read(const Words& words, const ByteSink& take) const;
  // The process has all of `input` before it starts, in case this one is killed.
  [[nodiscard]] Status Run(const Words& words, ByteView input = {}) const;

 private:
  Words environment_;
};

}  // namespace headwater
