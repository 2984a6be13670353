// One of TensorBoard's event files.
#pragma once

#include <memory>
#include <string>

#include "cli/curves/curves.h"
#include "proto/tensorboard.pb.h"
#include "store/file_system.h"

namespace headwater {

class EventFile {
 public:
  using Axis = std::uint64_t CurvePlace::*;

  // Each has a new name, since a running TensorBoard never reads a file's start again.
  static Result<EventFile> Create(const Path& folder, Axis axis);

  void Add(const CurvePoint& point);
  Status Flush();
  // Deletes the others in its folder that Create has made.
  [[nodiscard]] Status RemoveEarlier() const;

 private:
  EventFile(Path path, std::unique_ptr<File> file, Axis axis)
      : path_(std::move(path)), file_(std::move(file)), axis_(axis) {}

  void Add(const proto::BoardEvent& event);

  Path path_;
  std::unique_ptr<File> file_;
  Axis axis_;
  std::uint64_t written_ = 0;
  std::string unwritten_;
};

}  // namespace headwater
