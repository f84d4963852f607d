#!/bin/sh
# copy-files.sh once|always FILE...
#
# Copies those of the files that have changed from /source to /etc/tidewater, each in one step.
set -eu
trap 'exit 0' TERM
how_often=$1
shift
while true; do
    for file; do
        if ! cmp --silent "/source/$file" "/etc/tidewater/$file"; then
            install -D --mode 440 "/source/$file" "/etc/tidewater/$file.new"
            mv --force "/etc/tidewater/$file.new" "/etc/tidewater/$file"
        fi
    done
    [ "$how_often" = always ] || exit 0
    sleep 1
done
