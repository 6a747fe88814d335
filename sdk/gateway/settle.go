// Settles a cycle through a gateway:
//
//	go run settle.go URL TOKEN_FILE ID CYCLE_FILE
package main

import (
	"bytes"
	"fmt"
	"io"
	"log"
	"net/http"
	"os"
	"time"
)

const tries = 30

func main() {
	if len(os.Args) != 5 {
		log.Fatal("usage: go run settle.go URL TOKEN_FILE ID CYCLE_FILE")
	}
	url := os.Args[1] + "/cycles/" + os.Args[3]
	token, cycle := string(bytes.TrimSpace(read(os.Args[2]))), read(os.Args[4])
	// The chain pays an id at most once, so repeating the request is always safe.
	for tried := 0; tried < tries; tried++ {
		status, answer, err := put(url, token, cycle)
		switch {
		case err != nil:
			log.Print(err)
		case status >= 500:
			log.Print(answer)
		case status == http.StatusOK:
			fmt.Println(answer)
			return
		default:
			log.Fatal(answer)
		}
		time.Sleep(time.Second)
	}
	log.Fatal("The cycle has no answer yet, and may commit. Repeat it under the same id.")
}

func put(url, token string, cycle []byte) (int, string, error) {
	request, err := http.NewRequest(http.MethodPut, url, bytes.NewReader(cycle))
	if err != nil {
		log.Fatal(err)
	}
	request.Header.Set("Authorization", "Bearer "+token)
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return 0, "", err
	}
	defer response.Body.Close()
	answer, err := io.ReadAll(response.Body)
	return response.StatusCode, string(answer), err
}

func read(path string) []byte {
	content, err := os.ReadFile(path)
	if err != nil {
		log.Fatal(err)
	}
	return content
}
