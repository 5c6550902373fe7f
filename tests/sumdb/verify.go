// Verifies a checkpoint note and proofs with Go's sumdb packages, which share no code with Orbital.
package main

import (
	"encoding/hex"
	"encoding/json"
	"fmt"
	"os"
	"strconv"
	"strings"

	"golang.org/x/mod/sumdb/note"
	"golang.org/x/mod/sumdb/tlog"
)

const quorumSize = 5

type input struct {
	Note    string
	Keys    []string
	Entries []struct {
		Index     int64
		Entry     string   `json:"entry_hex"`
		Inclusion []string `json:"inclusion_hex"`
	}
	Prefixes []struct {
		Size        int64
		Root        string   `json:"root_hex"`
		Consistency []string `json:"consistency_hex"`
	}
}

func exitOnError(subject string, err error) {
	if err != nil {
		fmt.Printf("%s: %v\n", subject, err)
		os.Exit(1)
	}
}

func decodeHex(text string) []byte {
	bytes, err := hex.DecodeString(text)
	exitOnError("hex", err)
	return bytes
}

func decodeHashes(texts ...string) []tlog.Hash {
	hashes := make([]tlog.Hash, len(texts))
	for index, text := range texts {
		copy(hashes[index][:], decodeHex(text))
	}
	return hashes
}

func main() {
	content, err := os.ReadFile(os.Args[1])
	exitOnError("input", err)
	var in input
	exitOnError("input", json.Unmarshal(content, &in))

	var verifiers []note.Verifier
	for _, key := range in.Keys {
		verifier, err := note.NewVerifier(key)
		exitOnError("key", err)
		verifiers = append(verifiers, verifier)
	}
	opened, err := note.Open([]byte(in.Note), note.VerifierList(verifiers...))
	exitOnError("note", err)
	if len(opened.Sigs) < quorumSize {
		exitOnError("note", fmt.Errorf("%d signatures are fewer than %d", len(opened.Sigs), quorumSize))
	}
	lines := strings.Split(opened.Text, "\n")
	size, err := strconv.ParseInt(lines[1], 10, 64)
	exitOnError("size", err)
	root, err := tlog.ParseHash(lines[2])
	exitOnError("root", err)

	for _, entry := range in.Entries {
		leaf := tlog.RecordHash(decodeHex(entry.Entry))
		err := tlog.CheckRecord(decodeHashes(entry.Inclusion...), size, root, entry.Index, leaf)
		exitOnError(fmt.Sprint("entry ", entry.Index), err)
	}
	for _, prefix := range in.Prefixes {
		err := tlog.CheckTree(decodeHashes(prefix.Consistency...), size, root, prefix.Size, decodeHashes(prefix.Root)[0])
		exitOnError(fmt.Sprint("prefix ", prefix.Size), err)
	}
	fmt.Printf("verified %d signatures, %d entries and %d prefixes at size %d\n",
		len(opened.Sigs), len(in.Entries), len(in.Prefixes), size)
}
